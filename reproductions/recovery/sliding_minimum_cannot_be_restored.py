# Expected failure: HANG-689 (intermittent)
"""Exits 1 if a running view with a sliding count and minimum over 15 days of one event per second stays
suspended after a restart.

The view has one row, and fits a worker of 512 MB until it is restored. --control leaves the restart out.
"""

import sys

from clients_support import exit_on_setup_failure
from harness import Cluster, wait_until

ROW_COUNT, STATEMENT_ROW_COUNT, TIMEOUT_SECONDS = 1_300_000, 100_000, 75
is_control = "--control" in sys.argv
STATUS_QUERY = "SELECT state, state_bytes, last_error FROM termflow.views"

with (
    exit_on_setup_failure(),
    Cluster(
        "sliding_minimum_restore", 23130, workers=3, heap_options={"WORKER": ""}, arguments=["--memory", "worker=512MB"]
    ) as cluster,
):
    cluster.run_sql("CREATE TABLE readings (odometer integer, read_at timestamptz) WITH (partitions = 1)")
    cluster.run_sql(
        "CREATE MATERIALIZED VIEW distances AS SELECT count(*), max(odometer) - min(odometer) AS distance "
        "FROM readings WHERE read_at > now() - INTERVAL '30 days'"
    )
    for first_row in range(0, ROW_COUNT, STATEMENT_ROW_COUNT):
        cluster.run_sql(
            f"INSERT INTO readings SELECT n, now() - ({ROW_COUNT} - n) * INTERVAL '1 second' "
            f"FROM generate_series({first_row}, {first_row + STATEMENT_ROW_COUNT - 1}) n"
        )
    cluster.run_sql("FLUSH", 60)
    print("before:  ", cluster.run_sql(STATUS_QUERY))
    if cluster.run_sql("SELECT distance FROM distances") != [(ROW_COUNT - 1,)]:
        raise RuntimeError("the view does not contain all rows before the restart")
    if not is_control:
        cluster.run_command("stop")
        if (result := cluster.start_all()).returncode:
            raise RuntimeError(f"cluster start failed: {result.stderr}")
    cluster.run_sql("INSERT INTO readings VALUES (2000000, now())")
    is_current = wait_until(
        lambda: cluster.run_sql("SELECT distance FROM distances") == [(2_000_000,)], TIMEOUT_SECONDS, 1
    )
    print(f"expected: the distance is 2000000 within {TIMEOUT_SECONDS} s")
    print("actual:  ", cluster.try_sql("SELECT distance FROM distances"), cluster.try_sql(STATUS_QUERY))
sys.exit(int(not is_current))
