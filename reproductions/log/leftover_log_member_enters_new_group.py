"""Exits 1 if one log directory of a previous cluster gives its rows to a new log group, or blocks the group after it was emptied."""
from operator_support import *


def has_bug():
    with NodeCluster("leftover_log_member", 24200) as cluster:
        cluster.environment["TERMFLOW_JAVA_OPTIONS"] = "-XX:TieredStopAtLevel=1"
        cluster.launch_cluster(["l0", "l1", "l2"])
        cluster.run_sql("CREATE TABLE previous (id int)")
        cluster.run_sql("INSERT INTO previous VALUES (666)")
        cluster.kill_nodes(*cluster.processes)
        for node_id in cluster.processes:
            if node_id != "l0" or IS_CONTROL:
                shutil.rmtree(cluster.get_node_directory(node_id))
        for node_id in ("l0", "l1", "l2"):
            cluster.start_node(node_id)
        check_setup(wait_until(lambda: all(os.path.exists(cluster.get_node_directory(node_id) + "/raft") for node_id in ("l1", "l2")), 30), "no Raft storage")
        for node_id in ("c0", "w0", "f0"):
            cluster.start_node(node_id)
        if not IS_CONTROL:
            check_setup(wait_until(lambda: not (cluster.find_pid("l0") and cluster.find_pid("c0")), 30), "l0 was accepted")
            cluster.kill_nodes("l0")
            shutil.rmtree(cluster.get_node_directory("l0"))
            for node_id in ("l0", "c0"):
                if not cluster.find_pid(node_id):
                    cluster.start_node(node_id)
        cluster.wait_for_nodes(cluster.processes, "ALIVE", "QUARANTINED")
        cluster.run_sql("CREATE TABLE events (id int)")
        cluster.try_sql("INSERT INTO events VALUES (1)", 20)
        actual = cluster.try_sql("TABLE events", 10)
        print(f"expected: [(1,)]; actual: {actual}")
        return actual != [(1,)]


run_main(has_bug)
