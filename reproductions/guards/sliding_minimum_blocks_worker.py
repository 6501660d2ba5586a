# Expected failure: HANG-686 (intermittent)
"""Exits 1 if a sliding min() of a rising value over stored events blocks a worker and the unrelated view on it.

The table has one event per second of the last 11.6 days, written in time order. The view reads the 4 default
partitions in turn, so most rows arrive with a time in the middle of the earlier ones. --control writes the same rows
to 1 partition.
"""

import sys

from clients_support import exit_on_setup_failure
from harness import Cluster
from state_support import MAX_STALENESS_MILLIS, create_unrelated_view, observe_statement

ROW_COUNT, STATEMENT_ROW_COUNT, WORKER_COUNT, TIMEOUT_SECONDS = 1_000_000, 10_000, 2, 60
is_control = "--control" in sys.argv

with exit_on_setup_failure(), Cluster("sliding_minimum", 23100, workers=WORKER_COUNT) as cluster:
    connection = cluster.connect()
    create_unrelated_view(connection, WORKER_COUNT)
    connection.execute(
        "CREATE TABLE readings (truck integer, odometer integer, read_at timestamptz)"
        + (" WITH (partitions = 1)" if is_control else "")
    )
    for first_row in range(0, ROW_COUNT, STATEMENT_ROW_COUNT):
        connection.execute(
            f"INSERT INTO readings SELECT 1, n, now() - ({ROW_COUNT} - n) * INTERVAL '1 second' "
            f"FROM generate_series({first_row}, {first_row + STATEMENT_ROW_COUNT - 1}) n"
        )
    observation = observe_statement(
        cluster,
        "CREATE MATERIALIZED VIEW distances AS SELECT truck, max(odometer) - min(odometer) AS distance "
        "FROM readings WHERE read_at > now() - INTERVAL '30 days' GROUP BY truck",
        TIMEOUT_SECONDS,
    )
    rows = cluster.try_sql("SELECT * FROM distances", 5)
    expected_rows = [(1, ROW_COUNT - 1)]
    print(
        f"expected: the view has {expected_rows} within {TIMEOUT_SECONDS} s; the unrelated view stays within "
        f"{MAX_STALENESS_MILLIS} ms and keeps its term; no worker is DEAD"
    )
    print(
        f"actual:   {observation.statement_result} after {observation.statement_seconds:.0f} s; rows: {rows}; "
        + observation.describe_interference()
    )
sys.exit(int(observation.has_interference() or rows != expected_rows))
