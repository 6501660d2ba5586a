# Expected failure: WRONG-11
"""Exits 1 if ORDER BY key LIMIT n on a view with on_error = 'skip' omits rows after a group starts or stops failing."""
from recovery_support import *

LIMITED_QUERY = "SELECT truck FROM speeds ORDER BY truck LIMIT 3"

with Cluster("order_by_limit", 17410, workers=3) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE trips (truck int, miles int, hours int)")
    connection.execute("INSERT INTO trips SELECT n, 100, CASE WHEN n = 1 THEN 0 ELSE 2 END FROM generate_series(1, 50000) n")
    connection.execute("CREATE MATERIALIZED VIEW speeds WITH (on_error = 'skip', parallelism = 1) AS "
                       "SELECT truck, sum(miles) / sum(hours) AS speed FROM trips GROUP BY truck")
    mismatch_count = 0
    # The first write corrects group 1. The second makes group 3 fail.
    for write in ["INSERT INTO trips VALUES (1, 100, 2)", "INSERT INTO trips VALUES (3, 100, -2)"]:
        if not IS_CONTROL and mismatch_count == 0:
            connection.execute(LIMITED_QUERY)  # The task caches the row ids of this result.
        connection.execute(write)
        connection.execute("FLUSH")
        with connection.transaction():
            expected = sorted(connection.execute("SELECT truck FROM speeds").fetchall())[:3]
            # The control uses a filter, which bypasses the cache.
            actual = connection.execute(LIMITED_QUERY.replace("ORDER", "WHERE truck > 0 ORDER") if IS_CONTROL else LIMITED_QUERY).fetchall()
        print(f"after {write}: expected {expected}, actual {actual}")
        mismatch_count += expected != actual
sys.exit(mismatch_count > 0)
