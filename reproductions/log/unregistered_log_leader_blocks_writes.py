"""A restarted log server that reaches its group but no coordinator must not block the group's writes by becoming its leader."""
from operator_support import *


def has_bug():
    with NodeCluster("unregistered-log-leader", 25100) as cluster:
        cluster.environment["TERMFLOW_JAVA_OPTIONS"] = "-XX:TieredStopAtLevel=1"
        cluster.launch_cluster(["l0", "l1", "l2"])
        cluster.run_sql("CREATE TABLE t (id int)")
        cluster.run_sql("INSERT INTO t VALUES (0)")
        cluster.kill_nodes("l0")

        def count_leaderships():
            with open(f"{cluster.directory}/logs/l0.log") as log_file:
                return log_file.read().count("Raft member 0 leads term")
        initial_count = count_leaderships()
        # Nothing listens at the address of c9, as with a cut link or an outdated --coordinators.
        cluster.coordinator_ids = ["c0" if IS_CONTROL else "c9"]
        cluster.start_node("l0")
        cluster.coordinator_ids = ["c0"]
        time.sleep(10)
        for _ in range(12):
            rows = cluster.run_sql("SELECT node_id FROM termflow.nodes WHERE role = 'log' AND is_leader AND state = 'ALIVE'")
            if rows in ([], [("l0",)]) or count_leaderships() > initial_count:
                break
            leader_id = rows[0][0]
            cluster.kill_nodes(leader_id)
            cluster.start_node(leader_id)
            cluster.wait_for_nodes([leader_id], "ALIVE")
            time.sleep(1)
        else:
            raise SetupError("l0 was not elected")
        print(cluster.run_sql("SELECT node_id, state, is_leader FROM termflow.nodes WHERE role = 'log' ORDER BY 1"))
        results = []
        def try_insert():
            results.append(cluster.try_sql("INSERT INTO t VALUES (1)", 10))
            return results[-1] == "INSERT 0 1"
        is_written = wait_until(try_insert, 25)
        print(f"expected: INSERT 0 1\nactual: {results[-1]}\nread: {cluster.try_sql('SELECT count(*) FROM t', 5)}")
        return not is_written


run_main(has_bug)
