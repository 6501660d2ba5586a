# Expected failure: HANG-2
"""Exits 1 if one SELECT of a read-only role, whose filter runs on a worker, delays or resets an unrelated view."""
from guards_support import *

# The worker receives only conjuncts that the planner considers cheap, and gcd is not.
COLUMN = "gcd(id, 0)" if IS_CONTROL else "id"
RANGES = " OR ".join(f"({COLUMN} > {start} AND {COLUMN} < {start + 3})" for start in range(2_000_000, 2_168_000, 7))

with Cluster("slow_read", 17350, workers=2) as cluster:
    cluster.run_sql("CREATE TABLE events (id int)")
    cluster.run_sql("INSERT INTO events SELECT generate_series(1, 300000)")
    cluster.run_sql("CREATE MATERIALIZED VIEW ids AS SELECT DISTINCT id FROM events")
    create_read_only_role(cluster)
    unrelated_view = UnrelatedView(cluster, parallelism=2)
    first_term = unrelated_view.get_term()
    with connect_read_only(cluster) as connection:
        connection.execute("SET statement_timeout = 20000")
        try:
            result = connection.execute(f"SELECT count(*) FROM ids WHERE {RANGES}").fetchall()
        except psycopg.Error as error:
            result = f"ERROR {error.sqlstate} {str(error)[:100]}"
    time.sleep(10)
    delay_seconds, last_term = unrelated_view.get_max_delay_seconds(), unrelated_view.get_term()
    unrelated_view.stop()
    cluster.kill_nodes(*cluster.list_nodes())
print(f"expected: unrelated_view_delay_seconds<={MAX_EXTRA_DELAY_SECONDS} unrelated_view_term={first_term}")
print(f"actual:   unrelated_view_delay_seconds={delay_seconds} unrelated_view_term={last_term} result={result}")
sys.exit(delay_seconds > MAX_EXTRA_DELAY_SECONDS or last_term != first_term)
