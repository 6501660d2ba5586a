# Expected failure: WRONG-11
"""Exits 1 if a top-N over an aggregate with on_error = 'skip' omits groups that do not fail."""
import sys
from harness import *

# The control adds 0 to the first sort key, which disables TopNPruning and changes no result.
suffix = " + 0" if "--control" in sys.argv else ""
QUERIES = {
    "top_candidates": f"SELECT truck FROM trips GROUP BY truck ORDER BY sum(miles){suffix} DESC, sum(miles) / sum(hours) LIMIT 3",
    "rank_filter": f"SELECT truck FROM trips GROUP BY truck, hours ORDER BY max(miles){suffix} DESC, truck / hours LIMIT 3",
}

with Cluster("skipped_top_n", 18420, workers=2) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE trips (truck int, miles int, hours int) WITH (partitions = 1)")
    # The second sort key divides by zero for the 20 trucks with the most miles.
    connection.execute("INSERT INTO trips SELECT n, n, 0 FROM generate_series(1001, 1020) n")
    for name, query in QUERIES.items():
        connection.execute(f"CREATE MATERIALIZED VIEW {name} WITH (on_error = 'skip', parallelism = 1) AS {query}")
    connection.execute("INSERT INTO trips SELECT n, n, 2 FROM generate_series(1, 1000) n")
    connection.execute("FLUSH")
    expected = [998, 999, 1000]
    mismatch_count = 0
    for name in QUERIES:
        actual = [row[0] for row in connection.execute(f"SELECT truck FROM {name} ORDER BY truck")]
        print(name, "expected", expected, "actual", actual)
        mismatch_count += actual != expected
sys.exit(int(mismatch_count > 0))
