# Expected failure: HANG-6
"""Exits 1 if a dependent of a view with a failing row holds retention back on a short log disk, so that writes fail with 53100."""
from recovery_support import *

STATEMENT_COUNT, ROWS_PER_STATEMENT, PAYLOAD_BYTES = 60, 2000, 8000  # 960 MB in all


def copy_events(connection):
    with connection.cursor().copy("COPY events FROM STDIN (FORMAT binary)") as copy:
        copy.set_types(["int4", "int4", "bytea"])
        for index in range(ROWS_PER_STATEMENT):
            copy.write_row((index, 1, os.urandom(PAYLOAD_BYTES)))


with Cluster("dependent_fills_log", 17420, workers=3, arguments=["--disk", "log=1GB"]) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE events (id int, divisor int, payload bytea) WITH (partitions = 1, retention = '1 second')")
    connection.execute("CREATE MATERIALIZED VIEW ratios AS SELECT sum(100 / divisor) AS total FROM events")
    if not IS_CONTROL:
        connection.execute("CREATE MATERIALIZED VIEW report AS SELECT total, (SELECT count(*) FROM events) AS event_count FROM ratios")
    connection.execute("INSERT INTO events VALUES (0, 0, '')")
    require_condition(wait_for_state(cluster, "ratios", "SUSPENDED"), "the zero divisor suspends view ratios")
    written_count = 0
    # Each statement is retried for 60 s, which exceeds the age from which a view counts as stalled.
    while written_count < STATEMENT_COUNT and wait_until(lambda: copy_events(connection) or True, 60, 2):
        written_count += 1
    try:
        copy_events(connection)
        last_result = "succeeds"
    except psycopg.Error as error:
        last_result = f"fails with {error.sqlstate} {error}"
    print("views:", cluster.try_sql("SELECT view_name, state, staleness_ms FROM termflow.views"))
print(f"expected: {STATEMENT_COUNT} statements written, the next one succeeds")
print(f"actual:   {written_count} statements written, the next one {last_result}")
sys.exit(written_count < STATEMENT_COUNT)
