"""Exits 1 if a restored cluster accepts a worker directory of an earlier release's cluster. Needs TERMFLOW_SECOND_RELEASE."""
from operator_support import *


def has_bug():
    with NodeCluster("previous_release_cluster", 21200, ["c0", "c1", "c2"]) as cluster, create_backup_path() as backup_path:
        cluster.environment["TERMFLOW_JAVA_OPTIONS"] = "-XX:TieredStopAtLevel=1"
        release = check_setup(os.environ.get("TERMFLOW_SECOND_RELEASE"), "set TERMFLOW_SECOND_RELEASE to a checkout of commit 6d0b823e")
        with contextlib.chdir(release):
            cluster.launch_cluster(["l0"], ["w0", "f0"])
        cluster.run_sql("CREATE TABLE payments (account int PRIMARY KEY, amount int)")
        cluster.run_sql("INSERT INTO payments VALUES (1, 666), (2, 666)")
        cluster.run_sql("CREATE MATERIALIZED VIEW totals AS SELECT account, sum(amount) FROM payments GROUP BY account")
        cluster.run_sql("UPDATE payments SET amount = 10")
        cluster.run_sql("FLUSH")
        require_command(cluster, "backup", backup_path, checkout=release)

        cluster.kill_nodes(*cluster.processes)
        for node_id in cluster.processes:
            if node_id != "w0" or IS_CONTROL:
                shutil.rmtree(cluster.get_node_directory(node_id))
        del cluster.processes["w0"]
        cluster.launch_cluster(["l0"], ["w1", "f0"])
        require_command(cluster, "restore", backup_path)
        cluster.launch_node("w0")
        check_setup(wait_until(lambda: not cluster.find_pid("w0") or get_node_states(cluster).get("w0") == "ALIVE", 30), "w0 neither registered nor exited")
        if not cluster.find_pid("w0"):
            check_setup(not IS_CONTROL, "w0 refused an empty directory")
            return False
        drain_status, _ = run_on_frontend(cluster, "drain", "w1", timeout_seconds=20)
        expected, actual = [(1, 10), (2, 10)], cluster.try_sql("SELECT * FROM totals ORDER BY account", 10)
        print(f"w0 was accepted; drain_status={drain_status} expected={expected} actual={actual}")
        return not IS_CONTROL or actual != expected


run_main(has_bug)
