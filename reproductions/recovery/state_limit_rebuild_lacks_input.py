"""Exits 1 if an attempt to fit a state_limit from an empty state, which fails after retention, suspends the view for good."""
from recovery_support import *


def get_error():
    return connection.execute("SELECT coalesce(last_error, '') FROM termflow.views").fetchone()[0]


def has_rebuild_failed():
    connection.execute("ALTER MATERIALIZED VIEW notes RESET")
    wait_for_state(cluster, "notes", "SUSPENDED")
    return "rebuilding it failed" in get_error()


with Cluster("state_limit_retention", 17540, workers=1) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE shipments (id int PRIMARY KEY, note text)")
    connection.execute("CREATE TABLE events (id int, note text) WITH (retention = '1 second')")
    connection.execute("CREATE MATERIALIZED VIEW notes WITH (state_limit = '5MB') AS SELECT * FROM shipments UNION ALL SELECT * FROM events")
    connection.execute("INSERT INTO events VALUES (0, 'expires')")
    require_condition(wait_until(lambda: not connection.execute("SELECT * FROM events").fetchall(), 60), "retention removes the row")
    connection.execute("INSERT INTO shipments SELECT n, repeat(md5(n::text), 30) FROM generate_series(1, 12000) n")
    require_condition(wait_until(get_error, 30), "the view exceeds its limit")
    require_condition(IS_CONTROL or wait_until(has_rebuild_failed, 60), "an attempt starts from an empty state")
    connection.execute("ALTER MATERIALIZED VIEW notes RESET (state_limit)")
    has_resumed = wait_until(lambda: connection.execute("SELECT count(*) FROM notes").fetchone()[0] == 12001, 30)
    print(f"expected: the view resumes with all rows; actual: {has_resumed=} {get_error()}")
sys.exit(not has_resumed)
