"""Exits 1 if one of three coordinators, started from a copy of its directory from before the group grew, stops the cluster (P4, P7, RESIZE-2).

All three coordinators restart, and the copy is first. With --control, the copy is not started.
"""
from operator_support import *
from log_support import copy_node_directory


def has_bug():
    with NodeCluster("copy_from_before_growth" + "_control" * IS_CONTROL, 24400) as cluster:
        cluster.environment["TERMFLOW_JAVA_OPTIONS"] = "-XX:TieredStopAtLevel=1"
        cluster.launch_cluster(["l3"], ("w4", "f0"))
        cluster.run_sql("CREATE TABLE events (id int)")
        cluster.run_sql("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM events")
        directory = cluster.get_node_directory("c0")
        copy_node_directory(cluster, "c0", directory + ".copy")
        cluster.coordinator_ids = ["c0", "c1", "c2"]
        for node_id in ("c1", "c2"):
            cluster.launch_node(node_id, "--join")
        cluster.wait_for_nodes(("c1", "c2"), "DRAINING")
        require_command(cluster, "add-coordinators", "c1", "c2")
        cluster.run_sql("INSERT INTO events VALUES (1)")
        cluster.kill_nodes("c0", "c1", "c2")
        shutil.rmtree(directory)
        os.rename(directory + ".copy", directory)
        if not IS_CONTROL:
            # c0 has run since before add-coordinators, so its --coordinators still lists only itself.
            cluster.coordinator_ids = ["c0"]
            cluster.start_node("c0")
            cluster.coordinator_ids = ["c0", "c1", "c2"]
            wait_until(lambda: not cluster.find_pid("c0"), 15)
        for node_id in ("c1", "c2"):
            cluster.start_node(node_id)
        result = wait_until(lambda: cluster.run_sql("FLUSH", 5), 25)
        print(f"expected: FLUSH succeeds\nactual: {result}; exit statuses:", {node_id: process.poll() for node_id, process in cluster.processes.items()})
        return not result


if __name__ == "__main__":
    run_main(has_bug)
