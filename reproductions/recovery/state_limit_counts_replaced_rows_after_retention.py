"""Exits 1 if a view that also reads a table whose rows retention has removed stays over its state_limit, although its current rows fit."""
from recovery_support import *

QUERY = "SELECT id, note FROM shipments UNION ALL SELECT id, note FROM events"

with Cluster("state_limit_after_retention", 17550, workers=3) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE shipments (id int PRIMARY KEY, note text)")
    connection.execute("CREATE TABLE events (id int, note text) WITH (retention = '1 second')")
    connection.execute("INSERT INTO shipments SELECT n, repeat(md5(n::text), 30) FROM generate_series(1, 12000) n")
    connection.execute(f"CREATE MATERIALIZED VIEW notes WITH (state_limit = '20MB', parallelism = 1) AS {QUERY}")
    connection.execute("INSERT INTO events VALUES (0, 'expires')")
    require_condition(wait_until(lambda: not connection.execute("SELECT * FROM events").fetchall(), 60), "retention removes the row")
    if not IS_CONTROL:
        connection.execute("UPDATE shipments SET note = 'x' || note")
    connection.execute("FLUSH")
    connection.execute(f"CREATE MATERIALIZED VIEW new_notes WITH (state_limit = '20MB', parallelism = 1) AS {QUERY}")
    for _ in range(4):
        connection.execute("ALTER MATERIALIZED VIEW notes RESET")
        wait_until(lambda: get_view_status(cluster, "notes")[0] in ("RUNNING", "SUSPENDED"), 30)
    status = get_view_status(cluster, "notes")
print(f"expected: RUNNING, like a new view with the same query and limit\nactual:   {status}")
sys.exit(status[0] != "RUNNING")
