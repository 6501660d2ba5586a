# Expected failure: HANG-692
"""A log group that has lost its disks stays without a leader after its tables are dropped, until the tables
of the other group are dropped too.

Each table has one partition, in another group. With --control, the cluster has only the table of the lost group.
"""

import shutil
import time

from harness import Cluster, wait_until
from operator_support import IS_CONTROL, check_setup, get_node_states, run_main

RECOVERY_TIMEOUT_SECONDS = 60


def has_bug():
    with Cluster("lost_log_group", 7600, workers=1, log_servers=6) as cluster:
        table_names = ["first_table", "second_table"]
        for name in table_names:
            cluster.run_sql(f"CREATE TABLE {name} (id int PRIMARY KEY)")
            cluster.run_sql(f"INSERT INTO {name} VALUES (1)")
        time.sleep(3)
        lost_ids = [
            node_id
            for (node_id,) in cluster.run_sql("SELECT node_id FROM termflow.nodes WHERE role = 'log' AND log_group = 1")
        ]
        cluster.kill_nodes(*lost_ids)
        for node_id in lost_ids:
            shutil.rmtree(cluster.get_node_directory(node_id))
        intact_names = [
            name for name in table_names if cluster.try_sql(f"INSERT INTO {name} VALUES (2)", 5) == "INSERT 0 1"
        ]
        check_setup(len(intact_names) == 1, f"the tables that accept writes are {intact_names}, instead of exactly one")
        for name in table_names:
            if IS_CONTROL or name not in intact_names:
                cluster.run_sql(f"DROP TABLE {name}", 60)
        for node_id in lost_ids:
            cluster.start_node(node_id)

        def has_recovered():
            rows = cluster.run_sql("SELECT node_id, pid, state FROM termflow.nodes", 5)
            return all((node_id, cluster.find_pid(node_id), "ALIVE") in rows for node_id in lost_ids)

        is_recovered = wait_until(has_recovered, RECOVERY_TIMEOUT_SECONDS)
        states = {node_id: get_node_states(cluster).get(node_id) for node_id in lost_ids}
        cluster.run_sql("CREATE TABLE new_table (id int)")
        writes = [cluster.try_sql("INSERT INTO new_table VALUES (1)", 5)[:11] for _ in range(4)]
        print(
            "expected: the emptied servers become ALIVE once the table that they stored is dropped, and "
            "a new table accepts writes"
        )
        print(f"actual: {states}; writes to a new table: {writes}")
        return not is_recovered


run_main(has_bug)
