# Expected failure: HANG-12
"""Exits 1 if a view that exceeded its state_limit stays SUSPENDED, even after RESET, although the excess rows were deleted."""
from recovery_support import *

QUERY = "SELECT id, note FROM shipments"

with Cluster("state_limit_dead_rows", 17470, workers=3) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE shipments (id int PRIMARY KEY, note text)")
    connection.execute("INSERT INTO shipments SELECT n, 'note' FROM generate_series(1, 10) n")
    connection.execute(f"CREATE MATERIALIZED VIEW notes WITH (state_limit = '10MB') AS {QUERY}")
    for first_id in range(100, 300100, 50000):
        connection.execute(f"INSERT INTO shipments SELECT n, md5(n::text) FROM generate_series({first_id}, {first_id + 49999}) n")
    require_condition(wait_for_state(cluster, "notes", "SUSPENDED"), "the view exceeds its state_limit")
    connection.execute("DELETE FROM shipments WHERE id >= 100")
    connection.execute("INSERT INTO shipments VALUES (11, 'note')")
    if IS_CONTROL:
        connection.execute("ALTER MATERIALIZED VIEW notes RESET (state_limit)")
    is_current = lambda: cluster.run_sql("SELECT count(*) FROM notes") == [(11,)] and get_view_status(cluster, "notes")[0] == "RUNNING"
    # The coordinator tries the view again after 30 s and 90 s.
    has_resumed = wait_until(is_current, 100, 1)
    print(f"expected: RUNNING with 11 rows\nactual:   {get_view_status(cluster, 'notes')} with {cluster.try_sql('SELECT count(*) FROM notes')} rows")
    if not has_resumed:
        connection.execute("ALTER MATERIALIZED VIEW notes RESET")
        wait_until(is_current, 15, 1)
        print(f"after RESET: {get_view_status(cluster, 'notes')} with {cluster.try_sql('SELECT count(*) FROM notes')} rows")
        print("a new view with the same query and limit:",
              cluster.try_sql(f"CREATE MATERIALIZED VIEW new_notes WITH (state_limit = '10MB') AS {QUERY}"))
sys.exit(not has_resumed)
