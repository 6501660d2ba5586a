# Expected failure: WRONG-1
"""Exits 1 if, after a reset, rank() over a time window gives duplicate rows the rank of an expired row of another partition."""
import sys
from harness import *

is_control = "--control" in sys.argv
QUERY = "SELECT route, price, price_rank FROM ranks WHERE route IN (2, 3) ORDER BY 1, 2"

with Cluster("duplicate_rank", 18410, workers=2) as cluster:
    connection = cluster.connect()

    def execute_and_flush(statement):
        connection.execute(statement)
        connection.execute("FLUSH")

    def count_expiring_rows():
        return connection.execute("SELECT count(*) FROM ranks WHERE route = 1 AND price = 50").fetchone()[0]

    connection.execute("CREATE TABLE bids (route int, price int, placed_at timestamptz) WITH (partitions = 1)")
    connection.execute("CREATE MATERIALIZED VIEW ranks WITH (parallelism = 1) AS "
                       "SELECT route, price, rank() OVER (PARTITION BY route ORDER BY price) AS price_rank "
                       "FROM bids WHERE placed_at > now() - INTERVAL '1 hour'")
    execute_and_flush("INSERT INTO bids SELECT 1, n, now() FROM generate_series(1, 32) n")
    # Two identical rows, written in different epochs, that expire in 20 seconds.
    execute_and_flush("INSERT INTO bids VALUES (1, 50, now() - INTERVAL '3580 seconds')")
    execute_and_flush("INSERT INTO bids SELECT * FROM bids WHERE price = 50")
    if not is_control:
        execute_and_flush("ALTER MATERIALIZED VIEW ranks RESET")
    # After 2,048 distinct rows, the operator no longer merges the duplicates of one epoch.
    execute_and_flush("INSERT INTO bids SELECT 100 + n, n, now() FROM generate_series(1, 3000) n")
    execute_and_flush("INSERT INTO bids VALUES (1, 60, now())")
    if count_expiring_rows() != 2 or not wait_until(lambda: count_expiring_rows() == 0, 40):
        print("setup failed: the two rows with price 50 expired too early or not at all")
        sys.exit(2)
    execute_and_flush("INSERT INTO bids VALUES (3, 1, now()), (2, 7, now()), (2, 7, now())")
    expected = [(2, 7, 1), (2, 7, 1), (3, 1, 1)]
    actual = connection.execute(QUERY).fetchall()
    print("expected", expected)
    print("actual  ", actual)
    print("view    ", connection.execute("SELECT state, term, last_error FROM termflow.views").fetchall())
sys.exit(int(actual != expected))
