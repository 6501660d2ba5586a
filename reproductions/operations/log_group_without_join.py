# Expected failure: LOSS-10
"""Exits 1 if three new log servers without --join replace the live log group, so that acknowledged rows disappear."""
from operator_support import *


def has_bug():
    with NodeCluster("log_group_without_join", 21100) as cluster:
        cluster.launch_cluster(["l0", "l1", "l2"])
        cluster.run_sql("CREATE TABLE events (id int)")
        cluster.run_sql("INSERT INTO events SELECT generate_series(1, 100)")
        cluster.launch_log_group(["l3", "l4", "l5"], *(["--join"] if IS_CONTROL else []))
        time.sleep(20)
        print(cluster.try_sql("SELECT node_id, state, log_group FROM termflow.nodes WHERE role = 'log' ORDER BY 1"))
        cluster.launch_node("f1")
        cluster.wait_for_nodes(["f1"], "ALIVE")
        counts = [cluster.try_sql("SELECT count(*) FROM events", frontend_index=index) for index in (0, 1)]
        print(f"rows on f0 and on the new frontend f1: expected={[[(100,)]] * 2} actual={counts}")
        return counts != [[(100,)]] * 2


run_main(has_bug)
