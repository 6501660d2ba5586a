# Expected failure: PROMISE-690 (intermittent)
"""Exits 1 if a sliding count(*) with one group over 30 days of one event per second fails on workers of 512 MB.

docs/state.md promises that state spills, up to about 40 times --memory. --control rounds the times of the
same number of
events to minutes.
"""

import sys

from clients_support import exit_on_setup_failure
from harness import Cluster

ROW_COUNT, STATEMENT_ROW_COUNT = 2_500_000, 100_000
is_control = "--control" in sys.argv

with (
    exit_on_setup_failure(),
    Cluster(
        "long_sliding_window", 23120, workers=2, heap_options={"WORKER": ""}, arguments=["--memory", "worker=512MB"]
    ) as cluster,
):
    connection = cluster.connect()
    connection.execute("CREATE TABLE scans (scanned_at timestamptz) WITH (partitions = 1)")
    time_unit = "minute" if is_control else "second"
    for first_row in range(0, ROW_COUNT, STATEMENT_ROW_COUNT):
        connection.execute(
            f"INSERT INTO scans SELECT date_trunc('{time_unit}', now() - ({ROW_COUNT} - n) * INTERVAL '1 second') "
            f"FROM generate_series({first_row}, {first_row + STATEMENT_ROW_COUNT - 1}) n"
        )
    status = cluster.try_sql(
        "CREATE MATERIALIZED VIEW monthly_scans AS "
        "SELECT count(*) FROM scans WHERE scanned_at > now() - INTERVAL '30 days'",
        120,
    )
    rows = cluster.try_sql("SELECT * FROM monthly_scans")
    print("expected:", [(ROW_COUNT,)])
    print("actual:  ", status, rows)
sys.exit(int(rows != [(ROW_COUNT,)]))
