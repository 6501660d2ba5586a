# Expected failure: PROMISE-691 (intermittent)
"""Exits 1 if a view without a failed member changes its term after a majority of the coordinators and its
holders were down.

The holders freeze, and are killed with two of three coordinators 0.5 s later. All return after 35 s.
With --control, only the coordinators fail.
"""

import signal
import threading
import time

from operator_support import IS_CONTROL, NodeCluster, check_setup, run_main

OUTAGE_SECONDS = 35
WORKER_IDS = ("w0", "w1", "w2")


def has_bug():
    with NodeCluster("outage_of_holders", 24700, coordinator_ids=("c0", "c1", "c2")) as cluster:
        cluster.environment["TERMFLOW_JAVA_OPTIONS"] = "-XX:TieredStopAtLevel=1"
        cluster.launch_cluster(["l0"], (*WORKER_IDS, "f0"))
        cluster.run_sql("CREATE TABLE events (amount int)")
        cluster.run_sql("CREATE MATERIALIZED VIEW total WITH (parallelism = 1) AS SELECT count(*) FROM events")
        is_stopped = threading.Event()

        def write_rows():
            while not is_stopped.wait(0.02):
                cluster.try_sql("INSERT INTO events VALUES (1)", 5)

        threading.Thread(target=write_rows, daemon=True).start()
        time.sleep(3)
        expected_term, member_id = cluster.run_sql("SELECT term, node_id FROM termflow.tasks")[0]
        holder_ids = [] if IS_CONTROL else [node_id for node_id in WORKER_IDS if node_id != member_id]
        for node_id in holder_ids:
            cluster.processes[node_id].send_signal(signal.SIGSTOP)
        time.sleep(0.5)
        failed_ids = ["c1", "c2", *holder_ids]
        cluster.kill_nodes(*failed_ids)
        time.sleep(OUTAGE_SECONDS)
        for node_id in failed_ids:
            cluster.start_node(node_id)
        cluster.wait_for_nodes(failed_ids, "ALIVE")
        is_stopped.set()
        cluster.run_sql("FLUSH", 60)
        check_setup(cluster.find_pid(member_id), f"the member {member_id} has exited")
        actual_term = cluster.run_sql("SELECT term FROM termflow.views")[0][0]
        print(f"expected: term {expected_term}, because the only member {member_id} did not fail")
        print(f"actual: term {actual_term}, resets {cluster.run_sql('SELECT term, cause FROM termflow.resets')}")
        return actual_term != expected_term


run_main(has_bug)
