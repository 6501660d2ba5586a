"""Exits 1 if replaced row versions make CREATE MATERIALIZED VIEW exceed its state_limit, although the result is empty.

With --control the rows are inserted with their final values.
"""
from recovery_support import *

with Cluster("dead_rows_fail_view_with_state_limit", 17830, workers=1) as cluster:
    cluster.run_sql("CREATE TABLE orders (id int PRIMARY KEY, amount int, status text)")
    # These rows keep the changes below the threshold of a compaction.
    cluster.run_sql("INSERT INTO orders SELECT i, i, 'closed' FROM generate_series(1, 200000) i")
    cluster.run_sql(f"INSERT INTO orders SELECT i, i, '{'closed' if IS_CONTROL else 'open'}' FROM generate_series(200001, 240000) i")
    cluster.run_sql("UPDATE orders SET status = 'closed' WHERE status = 'open'")
    actual = cluster.try_sql("CREATE MATERIALIZED VIEW open_orders WITH (state_limit = '1MB', parallelism = 1) AS SELECT id, amount FROM orders WHERE status = 'open'")
print(f"expected: CREATE MATERIALIZED VIEW\nactual: {actual}")
sys.exit(actual != "CREATE MATERIALIZED VIEW")
