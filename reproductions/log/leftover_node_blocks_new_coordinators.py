"""One worker of a previous cluster must be refused, and must not keep three new coordinators from electing a leader."""
from operator_support import *


def has_bug():
    with NodeCluster("leftover-node", 24100, coordinator_ids=("c0", "c1", "c2")) as cluster:
        cluster.environment["TERMFLOW_JAVA_OPTIONS"] = "-XX:TieredStopAtLevel=1"
        cluster.launch_cluster(["l0"], other_ids=("w0", "w1", "f0"))
        for _ in range(2):  # Raises the Raft term of the first cluster.
            leader_id = cluster.run_sql("SELECT node_id FROM termflow.nodes WHERE role = 'coordinator' AND is_leader")[0][0]
            cluster.kill_nodes(leader_id)
            cluster.start_node(leader_id)
            cluster.wait_for_nodes([leader_id], "ALIVE")
        cluster.run_sql("CREATE TABLE t (id int)")
        new_ids = [node_id for node_id in cluster.processes if IS_CONTROL or node_id != "w1"]
        cluster.kill_nodes(*new_ids)
        for node_id in new_ids:
            shutil.rmtree(cluster.get_node_directory(node_id), ignore_errors=True)
        for node_id in new_ids:
            cluster.start_node(node_id)
        is_ready = wait_until(lambda: cluster.run_sql("CREATE TABLE IF NOT EXISTS u (id int)", 5), 40)
        print("the new cluster answers:", bool(is_ready), "; the leftover worker runs:", bool(cluster.find_pid("w1")))
        if not is_ready:
            cluster.kill_nodes("w1")
            print("after the leftover worker has stopped:", bool(wait_until(lambda: cluster.run_sql("CREATE TABLE IF NOT EXISTS u (id int)", 5), 20)))
        return not is_ready


run_main(has_bug)
