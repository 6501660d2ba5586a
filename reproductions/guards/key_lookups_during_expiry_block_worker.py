# Expected failure: HANG-687 (intermittent)
"""Exits 1 if one client's lookups of 4,000 keys stall an unrelated view while 3 million groups of the read view expire.

The client repeats a join of a small view with the large one. --control repeats a read of the small view instead.
"""

import sys
import threading
import time

from clients_support import exit_on_setup_failure
from harness import Cluster
from state_support import MAX_STALENESS_MILLIS, create_unrelated_view

GROUP_COUNT, STATEMENT_ROW_COUNT, KEY_COUNT, WORKER_COUNT = 3_000_000, 500_000, 4000, 2
LOAD_SECONDS, OBSERVATION_SECONDS = 35, 30
is_control = "--control" in sys.argv
query = "SELECT count(*) FROM watched" + ("" if is_control else " JOIN recent_scans USING (parcel)")

with exit_on_setup_failure(), Cluster("key_lookups", 23140, workers=WORKER_COUNT) as cluster:
    connection = cluster.connect()
    create_unrelated_view(connection, WORKER_COUNT)
    connection.execute("CREATE TABLE watch_list (parcel integer PRIMARY KEY)")
    connection.execute(f"INSERT INTO watch_list SELECT n * 100 FROM generate_series(1, {KEY_COUNT}) n")
    connection.execute("CREATE MATERIALIZED VIEW watched AS SELECT parcel FROM watch_list")
    connection.execute("CREATE TABLE scans (parcel integer, valid_until timestamptz)")
    connection.execute(
        "CREATE MATERIALIZED VIEW recent_scans WITH (parallelism = 1) AS "
        "SELECT parcel, count(*) FROM scans WHERE valid_until > now() GROUP BY parcel"
    )
    expiry_time = int(time.time()) + LOAD_SECONDS
    for first_row in range(0, GROUP_COUNT, STATEMENT_ROW_COUNT):
        connection.execute(
            f"INSERT INTO scans SELECT n, to_timestamp({expiry_time}) "
            f"FROM generate_series({first_row}, {first_row + STATEMENT_ROW_COUNT - 1}) n"
        )
    connection.execute("FLUSH")
    if time.time() > expiry_time - 3:
        raise RuntimeError(f"loading {GROUP_COUNT} rows took over {LOAD_SECONDS - 3} s")
    time.sleep(expiry_time - 2 - time.time())
    end_time = expiry_time + OBSERVATION_SECONDS
    read_seconds = []

    def repeat_query():
        while time.time() < end_time:
            start_time = time.time()
            cluster.try_sql(query)
            read_seconds.append(time.time() - start_time)

    reader = threading.Thread(target=repeat_query)
    reader.start()
    max_staleness_millis = 0
    while time.time() < end_time:
        connection.execute("INSERT INTO heartbeats VALUES (1)")
        staleness_millis = connection.execute(
            "SELECT staleness_ms FROM termflow.views WHERE view_name = 'unrelated'"
        ).fetchone()[0]
        max_staleness_millis = max(max_staleness_millis, staleness_millis)
        time.sleep(0.2)
    reader.join()
    resets = connection.execute("SELECT view_name, cause FROM termflow.resets WHERE cause <> 'rebalance'").fetchall()
    print(f"expected: the unrelated view stays within {MAX_STALENESS_MILLIS} ms, and no view resets")
    print(
        f"actual:   it was up to {max_staleness_millis} ms stale; resets: {resets}; the slowest read "
        f"took {max(read_seconds):.1f} s"
    )
sys.exit(int(max_staleness_millis > MAX_STALENESS_MILLIS or bool(resets)))
