"""Exits 1 if FLUSH statements whose clients have disconnected while a view has no worker occupy all connections of a frontend.

The clients time out and reconnect, and never have more than one connection open. With --control they read the view instead.
"""
from recovery_support import *

MAX_CONNECTION_COUNT = 1000
QUERY = b"SELECT sum(n) FROM totals" if IS_CONTROL else b"FLUSH"

with Cluster("abandoned_flushes", 18960, workers=1) as cluster:
    cluster.run_sql("CREATE TABLE events (k integer)")
    cluster.run_sql("CREATE MATERIALIZED VIEW totals AS SELECT k, count(*) AS n FROM events GROUP BY k")
    cluster.kill_nodes(*cluster.list_nodes("worker"))
    cluster.run_sql("INSERT INTO events VALUES (1)")
    for _ in range(MAX_CONNECTION_COUNT + 100):
        try:
            connection = cluster.connect()
        except psycopg.Error:
            break
        connection.pgconn.send_query(QUERY)
        time.sleep(0.005)
        connection.close()
    wait_until(lambda: cluster.run_sql("SELECT 1"), 65, 1)
    actual = cluster.try_sql("SELECT 1")
print(f"expected: [(1,)]; actual: {actual}")
sys.exit(actual != [(1,)])
