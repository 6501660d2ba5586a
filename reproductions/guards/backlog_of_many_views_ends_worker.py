# Expected failure: CRASH-682 (intermittent)
"""P7, MEM-3: a burst of ordinary rows under 250 views ends a worker of 1 GB with OutOfMemoryError.

Each view keeps the latest position of 50,000 vehicles. Two million rows of about 60 bytes arrive in eight statements.
With --control the statements have 2,000 rows, and a FLUSH follows each, so no backlog forms.
Both variants stop after OBSERVATION_SECONDS.
"""

import sys
import time

from limits_support import IS_CONTROL, create_cluster, insert_series, list_exited_nodes, search_logs

VIEW_COUNT, VEHICLE_COUNT, ROW_COUNT, OBSERVATION_SECONDS = 250, 50_000, 2_000_000, 135
STATEMENT_ROWS = 2_000 if IS_CONTROL else 250_000
SELECT_LIST = (
    f"i, (i * 7919) % {VEHICLE_COUNT}, 40 + i % 1000 / 100.0, 5 + i % 777 / 100.0, i % 140, 'status ' || i % 9, now()"
)

with create_cluster("many-views-backlog", 15400, memory="worker=1GB,log=1GB,frontend=1GB,coordinator=512MB") as cluster:
    with cluster.connect() as connection:
        connection.execute(
            "CREATE TABLE gps_events (ping_id bigint, vehicle_id int, latitude float8, longitude float8, "
            "speed int, status text, event_time timestamptz)"
        )
        for index in range(VIEW_COUNT):
            connection.execute(
                f"CREATE MATERIALIZED VIEW positions_{index} WITH (parallelism = 4) AS SELECT DISTINCT "
                f"ON (vehicle_id) * "
                f"FROM gps_events WHERE speed <> {index} ORDER BY vehicle_id, event_time DESC, ping_id DESC"
            )
    start_time, row_count = time.time(), 0

    def is_observing():
        return time.time() < start_time + OBSERVATION_SECONDS and not list_exited_nodes(cluster)

    while row_count < ROW_COUNT and is_observing():
        added_count = STATEMENT_ROWS if IS_CONTROL else ROW_COUNT
        insert_series(cluster, "gps_events", SELECT_LIST, added_count, row_count, STATEMENT_ROWS)
        row_count += added_count
        while is_observing() and cluster.try_sql("FLUSH", 3) != "FLUSH":
            time.sleep(0.1)
    exited_ids = list_exited_nodes(cluster)
    print("expected: no node exits")
    print(
        f"actual: after {time.time() - start_time:.0f} s and {row_count} rows, {exited_ids=}",
        search_logs(cluster, "stops: ")[:2],
    )
sys.exit(1 if exited_ids else 0)
