"""Exits 1 if an emptied log server copies rows from the running members of a previous cluster, and brings them into the new one."""
from operator_support import *


def has_bug():
    with NodeCluster("emptied_log_member", 24300) as cluster:
        def restart_empty(*node_ids):
            cluster.kill_nodes(*node_ids)
            for node_id in node_ids:
                shutil.rmtree(cluster.get_node_directory(node_id))
                cluster.start_node(node_id)

        cluster.environment["TERMFLOW_JAVA_OPTIONS"] = "-XX:TieredStopAtLevel=1"
        cluster.launch_cluster(["l0", "l1", "l2"])
        cluster.run_sql("CREATE TABLE previous (id int)")
        cluster.run_sql("INSERT INTO previous VALUES (666)")
        follower_id, *other_ids = [row[0] for row in cluster.run_sql("SELECT node_id FROM termflow.nodes WHERE role = 'log' ORDER BY is_leader")]
        cluster.kill_nodes("c0", "w0", "f0", *other_ids * IS_CONTROL)
        restart_empty(follower_id)
        wait_until(lambda: os.path.exists(cluster.get_node_directory(follower_id) + "/raft-recovered"), 6)
        time.sleep(1)  # The rows are copied after their entries.
        restart_empty(*other_ids, "c0", "w0", "f0")
        cluster.wait_for_nodes(cluster.processes, "ALIVE", "QUARANTINED")
        cluster.run_sql("CREATE TABLE events (id int)")
        cluster.try_sql("INSERT INTO events VALUES (1)")
        actual = cluster.try_sql("TABLE events", 10)
        print(f"expected: [(1,)]; actual: {actual}")
        return actual != [(1,)]


run_main(has_bug)
