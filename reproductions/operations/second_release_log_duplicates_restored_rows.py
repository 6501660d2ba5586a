"""Exits 1 if a restore succeeds on top of the log of an earlier release's cluster. Needs TERMFLOW_SECOND_RELEASE."""
from operator_support import *


def has_bug():
    with NodeCluster("previous_release_log", 21400, ["c0", "c1", "c2"]) as cluster, create_backup_path() as backup_path:
        cluster.environment["TERMFLOW_JAVA_OPTIONS"] = "-XX:TieredStopAtLevel=1"
        release = check_setup(os.environ.get("TERMFLOW_SECOND_RELEASE"), "set TERMFLOW_SECOND_RELEASE to a checkout of commit 6d0b823e")
        with contextlib.chdir(release):
            cluster.launch_cluster(["l0"])
        cluster.run_sql("CREATE TABLE payments (amount int)")
        cluster.run_sql("INSERT INTO payments VALUES (1), (2), (3)")
        require_command(cluster, "backup", backup_path, checkout=release)

        cluster.kill_nodes(*cluster.processes)
        for node_id in cluster.processes:
            if node_id != "l0" or IS_CONTROL:
                shutil.rmtree(cluster.get_node_directory(node_id))
            cluster.start_node(node_id)
        check_setup(wait_until(lambda: not cluster.find_pid("l0") or get_node_states(cluster).get("l0") == "ALIVE", 90), "l0 neither registered nor exited")
        if not cluster.find_pid("l0"):
            check_setup(not IS_CONTROL, "l0 refused an empty directory")
            return False
        cluster.wait_for_nodes(cluster.processes, "ALIVE")
        status, output = run_on_frontend(cluster, "restore", backup_path)
        check_setup(status == 0 or not IS_CONTROL, output)
        expected, actual = [(1,), (2,), (3,)], cluster.try_sql("SELECT amount FROM payments ORDER BY amount")
        print(f"restore: status={status} output={output!r}\nexpected={expected} actual={actual}")
        return status == 0 and actual != expected


run_main(has_bug)
