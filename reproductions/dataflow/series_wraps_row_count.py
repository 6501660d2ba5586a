"""Exits 1 if count(*) wraps when generate_series multiplies nearly 2^63 pairs of a join."""
import sys
from harness import *

# 70 rows give 70^10 pairs, which fit bigint; four copies of each do not.
QUERY = "SELECT count(*) FROM m t0 " + " ".join(f"JOIN m t{index} USING (g)" for index in range(1, 10)) + ", generate_series(1, 4 * g)"

with Cluster("series_wraps", 18450, workers=1) as cluster:
    def get_view_status():
        return cluster.run_sql("SELECT state, last_error FROM termflow.views")[0]

    cluster.run_sql("CREATE TABLE m (id int PRIMARY KEY, g int)")
    cluster.run_sql("INSERT INTO m VALUES (0, 1)")
    cluster.run_sql(f"CREATE MATERIALIZED VIEW copies WITH (parallelism = 1) AS {QUERY}")
    cluster.run_sql("INSERT INTO m SELECT n, 1 FROM generate_series(1, 69) n")
    is_suspended = wait_until(lambda: get_view_status()[0] == "SUSPENDED", 20)
    rows, query_result = cluster.run_sql("TABLE copies"), cluster.try_sql(QUERY)
    print(f"view: {get_view_status()} {rows}; query: {query_result}")
    cluster.run_sql("DELETE FROM m WHERE id > 1")
    cluster.run_sql("ALTER MATERIALIZED VIEW copies RESET")
    is_resumed = wait_until(lambda: cluster.run_sql("TABLE copies") == [(4 * 2 ** 10,)], 60)
    print("resumed by a reset after the rows were deleted:", is_resumed)
sys.exit(int(not (is_suspended and rows == [(4,)] and "out of range" in query_result and is_resumed)))
