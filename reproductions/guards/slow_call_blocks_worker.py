"""Exits 1 if one slow call on one large value delays or resets an unrelated view on the same workers."""
from guards_support import *

PATTERN = "damaged" if IS_CONTROL else r"(\w+\W+){1,60}damaged"

with Cluster("slow_call", 17350, workers=3) as cluster:
    cluster.run_sql("CREATE TABLE reports (id int, body text)")
    cluster.run_sql(f"CREATE MATERIALIZED VIEW damage_reports AS SELECT id FROM reports WHERE body ~ '{PATTERN}'")
    unrelated_view = UnrelatedView(cluster, parallelism=3)
    first_term = unrelated_view.get_term()
    cluster.run_sql("INSERT INTO reports VALUES (1, repeat(' the pallet arrived on time', 60000))")
    flush_result = run_with_deadline(cluster, "FLUSH", 90)
    delay_seconds, last_term = unrelated_view.get_max_delay_seconds(), unrelated_view.get_term()
    resets = run_with_deadline(cluster, "SELECT view_name, left(cause, 70), count(*) FROM termflow.resets GROUP BY 1, 2")
    unrelated_view.stop()
    cluster.kill_nodes(*cluster.list_nodes())
print(f"expected: unrelated_view_delay_seconds<={MAX_EXTRA_DELAY_SECONDS} unrelated_view_term={first_term}")
print(f"actual:   unrelated_view_delay_seconds={delay_seconds} unrelated_view_term={last_term} flush_result={flush_result} resets={resets}")
sys.exit(delay_seconds > MAX_EXTRA_DELAY_SECONDS or last_term != first_term)
