# Expected failure: HANG-2
"""Exits 1 if one SELECT of a read-only role, whose filter runs on the log server, delays an unrelated view by over 2 s."""
from guards_support import *

# The log server receives only conjuncts that the planner considers cheap, and gcd is not.
COLUMN = "gcd(id, 0)" if IS_CONTROL else "id"
RANGES = " OR ".join(f"({COLUMN} > {start} AND {COLUMN} < {start + 3})" for start in range(2_000_000, 2_070_000, 7))

with Cluster("slow_filter", 17350, workers=2, log_servers=3) as cluster:
    cluster.run_sql("CREATE TABLE events (id int) WITH (partitions = 1)")
    cluster.run_sql("INSERT INTO events SELECT generate_series(1, 1000000)")
    create_read_only_role(cluster)
    unrelated_view = UnrelatedView(cluster)
    start_time = time.time()
    with connect_read_only(cluster) as connection:
        connection.execute("SET statement_timeout = 20000")
        try:
            result = connection.execute(f"SELECT count(*) FROM events WHERE {RANGES}").fetchall()
        except psycopg.Error as error:
            result = f"ERROR {error.sqlstate} {str(error)[:100]}"
    duration_seconds = time.time() - start_time
    time.sleep(2)
    wait_until(unrelated_view.is_current, 120)
    delay_seconds = unrelated_view.get_max_delay_seconds()
    unrelated_view.stop()
    cluster.kill_nodes(*cluster.list_nodes())
print(f"expected: unrelated_view_delay_seconds<={MAX_EXTRA_DELAY_SECONDS}")
print(f"actual:   unrelated_view_delay_seconds={delay_seconds} result={result} after {duration_seconds:.1f} s")
sys.exit(delay_seconds > MAX_EXTRA_DELAY_SECONDS)
