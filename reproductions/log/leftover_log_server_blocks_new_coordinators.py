"""Exits 1 if a log server of a previous cluster keeps three new coordinators leaderless, even after it has stopped."""
from operator_support import *


def has_bug():
    with NodeCluster("leftover_log_server", 24100, coordinator_ids=("c0", "c1", "c2")) as cluster:
        cluster.environment["TERMFLOW_JAVA_OPTIONS"] = "-XX:TieredStopAtLevel=1"
        cluster.launch_cluster(["l0"])
        for _ in range(2):  # Raises the Raft term of the first cluster.
            leader_id = cluster.run_sql("SELECT node_id FROM termflow.nodes WHERE role = 'coordinator' AND is_leader")[0][0]
            cluster.kill_nodes(leader_id)
            cluster.start_node(leader_id)
            cluster.wait_for_nodes([leader_id], "ALIVE")
        cluster.run_sql("CREATE TABLE previous (id int)")
        new_ids = [*cluster.coordinator_ids, "w0", "f0"]
        cluster.kill_nodes(*new_ids, *["l0"] * IS_CONTROL)
        for node_id in new_ids:
            shutil.rmtree(cluster.get_node_directory(node_id), ignore_errors=True)
            cluster.start_node(node_id)

        def find_leader():
            return cluster.run_sql("SELECT node_id FROM termflow.nodes WHERE role = 'coordinator' AND is_leader", 2)

        wait_until(find_leader, 15)
        cluster.kill_nodes("l0")
        leader = wait_until(find_leader, 10)
        check_setup(all(map(cluster.find_pid, new_ids)), "a node of the new cluster has exited")
        print(f"expected: a leader; actual: {leader}")
        return not leader


run_main(has_bug)
