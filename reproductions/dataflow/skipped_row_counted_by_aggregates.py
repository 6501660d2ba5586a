# Expected failure: WRONG-11
"""Exits 1 if a view with on_error = 'skip' omits a failing row from some aggregates of a group and counts it in others."""
import sys
from harness import *

# Each entry is a select list and its expected result over the two rows that do not fail.
CASES = {
    "with_sum": ("count(*) AS a, sum(miles / hours) AS b", (2, 80)),
    "with_median": ("count(*) AS a, percentile_disc(0.5) WITHIN GROUP (ORDER BY miles / hours) AS b", (2, 30)),
    "with_string_agg": ("string_agg(driver, ',' ORDER BY driver) AS a, sum(miles / hours) AS b", ("ann,bob", 80)),
    "with_distinct": ("count(DISTINCT driver) AS a, count(DISTINCT miles) AS b, sum(miles / hours) AS c", (2, 2, 80)),
}

with Cluster("skipped_row", 18430, workers=2) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE trips (truck int, driver text, miles int, hours int)")
    connection.execute("INSERT INTO trips VALUES (1, 'ann', 100, 2), (1, 'bob', 90, 3)")
    for name, (select_list, _) in CASES.items():
        connection.execute(f"CREATE MATERIALIZED VIEW {name} WITH (on_error = 'skip') AS SELECT {select_list} FROM trips GROUP BY truck")
    if "--control" not in sys.argv:
        connection.execute("INSERT INTO trips VALUES (1, 'eve', 70, 0)")
    connection.execute("FLUSH")
    mismatch_count = 0
    for name, (_, expected_row) in CASES.items():
        actual = connection.execute(f"SELECT * FROM {name}").fetchall()
        print(name, "expected", [expected_row], "actual", actual)
        mismatch_count += actual != [expected_row]
    print("failed_rows", connection.execute("SELECT view_name, failed_row FROM termflow.failed_rows ORDER BY 1").fetchall())
sys.exit(int(mismatch_count > 0))
