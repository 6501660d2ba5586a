# Cores: 2
"""Exits 1 if a retention of 1 hour removes rows that are 5 minutes old.

All clocks have been 2 hours behind for 5 minutes at the write, and are corrected while every node is down. The control has correct clocks.
Takes 11 minutes.
"""
from operator_support import *
from recovery_support import SteppedClock

CONFIRMATION_SECONDS = 300


def has_bug():
    clock = SteppedClock("corrected_during_outage")
    clock.set_offset(0 if IS_CONTROL else -7200)
    cluster = Cluster("corrected_during_outage", 21900, workers=1)
    cluster.environment.update(clock.environment)
    with cluster:
        cluster.run_sql("CREATE TABLE events (id int) WITH (retention = '1 hour')")
        time.sleep(CONFIRMATION_SECONDS + 10)
        cluster.run_sql("INSERT INTO events SELECT generate_series(1, 100)")
        cluster.run_command("stop")
        clock.set_offset(0)
        check_setup(cluster.start_all().returncode == 0, "the restart failed")
        has_lost_rows = wait_until(lambda: cluster.run_sql("SELECT count(*) FROM events") != [(100,)], CONFIRMATION_SECONDS + 20, 1)
        print(f"expected: 100 rows; actual: {cluster.run_sql('SELECT count(*) FROM events')}")
        return has_lost_rows


run_main(has_bug)
