"""Exits 1 if a log server of an old cluster stops the healthy coordinator of a new one. The old server is only paused meanwhile. With --control it stays paused."""
from operator_support import *


def has_bug():
    with NodeCluster("old_log_server", 7900) as cluster:
        def start_cluster(log_id):
            for node_id in ("c0", log_id, "w0", "f0"):
                cluster.launch_node(node_id, log_server_ids=[log_id] * (node_id == log_id))
            cluster.wait_for_nodes(("c0", log_id, "w0", "f0"), "ALIVE")
            cluster.run_sql("CREATE TABLE events (k int)")
        start_cluster("l0")
        for index in range(3):  # Raises the Raft term of the old cluster.
            cluster.kill_nodes("c0")
            cluster.start_node("c0")
            check_setup(wait_until(lambda: cluster.run_sql(f"CREATE TABLE IF NOT EXISTS others_{index} (k int)"), 60), "the cluster did not resume")
        time.sleep(3)
        cluster.signal_node("l0", signal.SIGSTOP)
        cluster.kill_nodes("c0", "w0", "f0")
        for node_id in ("c0", "w0", "f0"):
            shutil.rmtree(cluster.get_node_directory(node_id))
        start_cluster("l1")
        if not IS_CONTROL:
            cluster.signal_node("l0", signal.SIGCONT)
        has_stopped = wait_until(lambda: not cluster.find_pid("c0"), 8)
        print(f"{has_stopped=}", cluster.try_sql("INSERT INTO events VALUES (1)", 3), open(f"{cluster.directory}/logs/c0.log").readlines()[-1])
        if has_stopped:
            cluster.start_node("c0")
            print("stops again:", wait_until(lambda: not cluster.find_pid("c0"), 8))
            cluster.kill_nodes("l0", "c0")
            cluster.start_node("c0")
            print("without l0:", wait_until(lambda: cluster.run_sql("INSERT INTO events VALUES (2)", 3), 20))
        return has_stopped


run_main(has_bug)
