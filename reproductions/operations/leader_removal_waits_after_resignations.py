"""Exits 1 if the removal of the leading coordinator takes over 30 s in a healthy group whose other members have resigned before."""
from operator_support import *


def has_bug():
    with NodeCluster("leader_removal", 23500, coordinator_ids=("c0", "c1", "c2")) as cluster:
        cluster.environment["TERMFLOW_JAVA_OPTIONS"] = "-XX:TieredStopAtLevel=1"
        cluster.launch_cluster(["l0"])

        def get_leader():
            return wait_until(lambda: cluster.run_sql("SELECT node_id FROM termflow.nodes WHERE role = 'coordinator' AND is_leader"), 30)[0][0]

        def has_resigned(node_id):
            return " resigns in term " in open(f"{cluster.directory}/logs/{node_id}.log").read()

        for attempt in range(0 if IS_CONTROL else 8):
            follower_ids = set(cluster.coordinator_ids) - {get_leader()}
            if all(map(has_resigned, follower_ids)):
                break
            for signal_number, delay_seconds in ((signal.SIGSTOP, 0.22), (signal.SIGCONT, 0.05)) * 3:
                for node_id in follower_ids:
                    cluster.signal_node(node_id, signal_number)
                time.sleep(delay_seconds)
            time.sleep(3)
        cluster.wait_for_nodes(cluster.processes, "ALIVE")
        leader_id, start = get_leader(), time.time()
        result = cluster.try_sql(f"CALL termflow.remove_coordinators('{leader_id}')", 31)
        print(f"resigned={list(filter(has_resigned, cluster.coordinator_ids))} leader={leader_id} result={result} after {time.time() - start:.1f} s")
        return time.time() - start > 30


run_main(has_bug)
