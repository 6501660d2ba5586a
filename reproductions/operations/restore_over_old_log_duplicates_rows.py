"""Exits 1 if a restore after the loss of all coordinators succeeds on top of the previous cluster's log."""
from operator_support import *


def has_bug():
    with NodeCluster("restore_over_old_log", 21400, ["c0", "c1", "c2"]) as cluster, create_backup_path() as backup_path:
        cluster.launch_cluster(["l0", "l1", "l2"])
        cluster.run_sql("CREATE TABLE payments (amount int)")
        cluster.run_sql("INSERT INTO payments VALUES (1), (2), (3)")
        require_command(cluster, "backup", backup_path)

        cluster.kill_nodes(*cluster.processes)
        for node_id in cluster.processes:
            if node_id[0] != "l" or IS_CONTROL:
                shutil.rmtree(cluster.get_node_directory(node_id))
        for node_id in cluster.processes:
            cluster.start_node(node_id)
        try:
            cluster.wait_for_nodes(cluster.processes, "ALIVE", timeout_seconds=30)
        except SetupError:
            if IS_CONTROL:
                raise
            print("the old log directories were refused")
            return False
        status, output = run_on_frontend(cluster, "restore", backup_path)
        check_setup(status == 0 or not IS_CONTROL, output)
        actual = cluster.try_sql("SELECT amount FROM payments ORDER BY amount")
        print(f"restore: status={status} output={output!r}\nexpected=[(1,), (2,), (3,)] actual={actual}")
        return status == 0 and actual != [(1,), (2,), (3,)]


run_main(has_bug)
