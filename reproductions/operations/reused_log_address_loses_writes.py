# Expected failure: LOSS-9
"""Exits 1 if an idle frontend loses acknowledged INSERTs after the addresses of a removed log group are reused."""
from operator_support import *


def has_bug():
    with NodeCluster("reused_log_address", 21000) as cluster:
        old_ids, second_ids = ["l0", "l1", "l2"], ["l3", "l4", "l5"]
        cluster.launch_cluster(old_ids, ["w0", "f0", "f1"])
        cluster.run_sql("CREATE TABLE events (id int) WITH (partitions = 2)")
        for row_id in (-1, -2):
            cluster.run_sql(f"INSERT INTO events VALUES ({row_id})", frontend_index=1)

        # Frontend f1 is idle from here on, and keeps its layout.
        cluster.launch_log_group(second_ids, "--join")
        cluster.wait_for_nodes(second_ids, "DRAINING")
        require_command(cluster, "add-log-group", "l3")
        require_command(cluster, "remove-log-group", "l0")
        cluster.kill_nodes(*old_ids)
        for node_id in old_ids:
            shutil.rmtree(cluster.get_node_directory(node_id))
        third_ids = ["l6", "l7", "l8"] if IS_CONTROL else old_ids
        cluster.launch_log_group(third_ids, "--join")
        cluster.wait_for_nodes(third_ids, "DRAINING")
        require_command(cluster, "add-log-group", third_ids[0])

        acknowledged_ids = [row_id for row_id in range(8)
                            if cluster.try_sql(f"INSERT INTO events VALUES ({row_id})", frontend_index=1) == "INSERT 0 1"]
        check_setup(acknowledged_ids, "no INSERT was acknowledged")
        stored_ids = [row[0] for row in cluster.run_sql("SELECT id FROM events WHERE id >= 0 ORDER BY id")]
        print(f"expected={acknowledged_ids} actual={stored_ids}")
        return not set(acknowledged_ids) <= set(stored_ids)


run_main(has_bug)
