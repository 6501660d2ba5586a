# Expected failure: HANG-9
"""Exits 1 if `add_log_servers` never finishes on a log group without writes, after the new server paused for 0.8 s."""
import glob
from operator_support import *

# About 4 of 10 attempts hit the race.
DURATION_SECONDS = 45 if IS_CONTROL else 140


def pause_at_first_entry(cluster, node_id, delay_seconds):
    """Stops the new member between the arrival of its first entries and its response."""
    pattern = cluster.get_node_directory(node_id) + "/raft/*/current/log_inprogress_*"
    if wait_until(lambda: glob.glob(pattern), 30, 0.0005):
        time.sleep(delay_seconds)
        cluster.signal_node(node_id, signal.SIGSTOP)
        time.sleep(0.8)
        cluster.signal_node(node_id, signal.SIGCONT)


def has_bug():
    with NodeCluster("idle_group", 23900) as cluster:
        cluster.launch_cluster(["l0", "l1", "l2"], ["f0"])
        cluster.run_sql("CREATE TABLE events (id int)")
        deadline = time.time() + DURATION_SECONDS
        with write_in_background(cluster, "INSERT INTO events VALUES (0)") if IS_CONTROL else contextlib.nullcontext():
            for index in range(3, 80):
                node_id = f"l{index}"
                addition = f"CALL termflow.add_log_servers('l0', '{node_id}')"
                cluster.launch_node(node_id, "--join")
                cluster.wait_for_nodes([node_id], "DRAINING")
                pause = threading.Thread(target=pause_at_first_entry, args=(cluster, node_id, [0.005, 0.02, 0.05, 0][index % 4]))
                pause.start()
                cluster.try_sql(addition, 10)
                pause.join()
                cluster.wait_for_nodes([node_id], "ALIVE", "QUARANTINED", "DRAINING")
                actual = cluster.try_sql(addition, 40)
                print(f"repeated addition of {node_id} within 40 s: expected=CALL actual={actual}")
                if actual != "CALL":
                    check_setup("57014" in actual, "the addition failed with another error than a timeout")
                    print("after one write:", cluster.try_sql("INSERT INTO events VALUES (1)"), cluster.try_sql(addition, 15))
                    return True
                cluster.run_sql(f"CALL termflow.remove_log_servers('{node_id}')")
                cluster.kill_nodes(node_id)
                if time.time() > deadline:
                    break
        return False


run_main(has_bug)
