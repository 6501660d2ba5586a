"""Exits 1 if CREATE fails at a state_limit that the view's state has never exceeded for the tables' actual history.

Shipments arrive 500 at a time and are delivered at once, so at most 500 were ever open. The first epoch of the new view has
all shipments, but only about 1,024 deliveries. The control writes the deliveries in one statement, which no epoch divides.
"""
from recovery_support import *

ROW_COUNT, STATEMENT_ROW_COUNT = 30_000, 500

with Cluster("first_epoch_state_limit", 23320, workers=1) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE shipments (id int PRIMARY KEY, note text)")
    connection.execute("CREATE TABLE deliveries (id int) WITH (partitions = 1)")
    for first in range(1, ROW_COUNT, STATEMENT_ROW_COUNT):
        series = f"generate_series({first}, {first + STATEMENT_ROW_COUNT - 1}) n"
        connection.execute(f"INSERT INTO shipments SELECT n, md5(n::text) FROM {series}")
        if not IS_CONTROL:
            connection.execute(f"INSERT INTO deliveries SELECT n FROM {series}")
    if IS_CONTROL:
        connection.execute(f"INSERT INTO deliveries SELECT generate_series(1, {ROW_COUNT})")
    result = cluster.try_sql("""CREATE MATERIALIZED VIEW open_shipments WITH (state_limit = '15MB') AS
        SELECT id, repeat(note, 30) FROM shipments s WHERE NOT EXISTS (SELECT FROM deliveries d WHERE d.id = s.id)""", 60)
    state_bytes = cluster.run_sql("SELECT state_bytes FROM termflow.views")
print(f"expected: CREATE MATERIALIZED VIEW\nactual:   {result}, {state_bytes=}")
sys.exit(result != "CREATE MATERIALIZED VIEW")
