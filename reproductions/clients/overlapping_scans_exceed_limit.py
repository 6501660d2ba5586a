"""Exits 1 if, after an UPDATE, a query with several scans of the same rows fails with 54000, or commits the UPDATE of a failing query.

The dry run returns the rows once for each scan, and their sum counts against its limit. --control uses one scan with FILTER.
"""
import sys
import psycopg
from clients_support import IS_CONTROL, exit_on_setup_failure
from harness import Cluster

LIMITS = range(0, 80, 10)
QUERY = ("SELECT " + ", ".join(f"count(DISTINCT address) FILTER (WHERE weight >= {limit})" for limit in LIMITS) + " FROM shipments" if IS_CONTROL
         else "SELECT " + ", ".join(f"(SELECT count(DISTINCT address) FROM shipments WHERE weight >= {limit})" for limit in LIMITS))

with exit_on_setup_failure(), Cluster("overlapping_scans", 27440, workers=1) as cluster:
    cluster.run_sql("CREATE TABLE shipments (id int PRIMARY KEY, version int, weight int, address text)")
    cluster.run_sql("INSERT INTO shipments SELECT id, 0, id % 1000, lpad(id::text, 100) FROM generate_series(1, 40000) id")
    actual = []
    for script in [f"BEGIN; UPDATE shipments SET version = 1 WHERE id = 1; {QUERY}; COMMIT",
                   f"UPDATE shipments SET version = 2 WHERE id = 1; {QUERY}; SELECT 1 / 0"]:
        try:
            with cluster.connect() as connection:
                connection.execute(script)
            actual.append("ok")
        except psycopg.Error as error:
            print(error)
            actual.append(error.sqlstate)
        actual.append(cluster.run_sql("SELECT version FROM shipments WHERE id = 1")[0][0])
expected = ["ok", 1, "22012", 1]
print(f"expected={expected} actual={actual}")
sys.exit(actual != expected)
