"""Exits 1 if a view that also reads an append-only table stays over its state_limit, although its current rows fit."""
from recovery_support import *

QUERY = "SELECT id, note FROM shipments UNION ALL SELECT id, note FROM events"

with Cluster("state_limit_replaced_rows", 17530, workers=3) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE shipments (id int PRIMARY KEY, note text)")
    connection.execute("CREATE TABLE events (id int, note text)")
    connection.execute("INSERT INTO shipments SELECT n, repeat(md5(n::text), 30) FROM generate_series(1, 12000) n")
    connection.execute(f"CREATE MATERIALIZED VIEW notes WITH (state_limit = '20MB', parallelism = 1) AS {QUERY}")
    if not IS_CONTROL:
        connection.execute("UPDATE shipments SET note = 'x' || note")
    connection.execute("FLUSH")
    connection.execute(f"CREATE MATERIALIZED VIEW new_notes WITH (state_limit = '20MB', parallelism = 1) AS {QUERY}")
    connection.execute("ALTER MATERIALIZED VIEW notes RESET")
    connection.execute("INSERT INTO events VALUES (0, 'makes FLUSH wait for the new term')")
    connection.execute("FLUSH")
    status = get_view_status(cluster, "notes")
print(f"expected: RUNNING, like a new view with the same query and limit\nactual:   {status}")
sys.exit(status[0] != "RUNNING")
