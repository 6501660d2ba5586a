# Cores: 2
"""Exits 1 if retention of 1 hour removes rows that are 5 minutes old, at a restart of the log server.

After an outage of 2 hours, the host of the log server returns first, and its clock still shows the time of the shutdown.
The other three hosts have correct clocks. The control gives all hosts a correct clock. Needs libfaketime, and takes 6 minutes.
"""
from operator_support import *
from recovery_support import SteppedClock

OUTAGE_SECONDS, CONFIRMATION_SECONDS = 7200, 300


def has_bug():
    name = f"late_clock_{int(IS_CONTROL)}"
    first_clock, correct_clock = SteppedClock(name + "_first"), SteppedClock(name + "_correct")
    first_ids, worker_ids = ["c0", "l0", "f0"], ["w1", "w2", "w3"]
    with NodeCluster(name, 21600 + 100 * IS_CONTROL) as cluster:
        def start_nodes(node_ids, clock):
            cluster.environment.update(clock.environment)
            for node_id in node_ids:
                cluster.launch_node(node_id, log_server_ids=["l0"] if node_id == "l0" else ())
            cluster.wait_for_nodes(node_ids, "ALIVE")

        def count_rows():
            return cluster.run_sql("SELECT count(*) FROM events")[0][0]

        start_nodes(first_ids + worker_ids, correct_clock)
        cluster.run_sql("CREATE TABLE events (id int) WITH (retention = '1 hour')")
        cluster.run_sql("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM events")
        cluster.kill_nodes(*first_ids, *worker_ids)
        correct_clock.set_offset(OUTAGE_SECONDS)
        first_clock.set_offset(OUTAGE_SECONDS if IS_CONTROL else 0)
        start_nodes(first_ids, first_clock)
        cluster.run_sql("INSERT INTO events SELECT generate_series(1, 100)")
        write_time = time.time()
        first_clock.set_offset(OUTAGE_SECONDS)
        start_nodes(worker_ids, correct_clock)
        time.sleep(CONFIRMATION_SECONDS + 5)
        check_setup(count_rows() == 100, "rows are missing before the restart")
        cluster.kill_nodes("l0")
        start_nodes(["l0"], first_clock)
        wait_until(lambda: count_rows() < 100, 15)
        print(f"expected=100 rows, actual={count_rows()}, {time.time() - write_time:.0f} s after the write")
        return count_rows() != 100


run_main(has_bug)
