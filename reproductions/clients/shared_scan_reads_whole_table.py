"""Exits 1 if, after an UPDATE, a query of one row and a count fails with 54000, or commits the UPDATE of a failing query.

The shared scan reads the columns of all scans for the rows of all scans: here 50 MB, of which the query needs 1 kB.
--control reads the row and the count in separate statements.
"""
import sys
import psycopg
from clients_support import IS_CONTROL, exit_on_setup_failure
from harness import Cluster

QUERY = ("SELECT document FROM shipments WHERE id = 1; SELECT count(*) FROM shipments" if IS_CONTROL
         else "SELECT document, (SELECT count(*) FROM shipments) FROM shipments WHERE id = 1")

with exit_on_setup_failure(), Cluster("shared_scan", 27440, workers=1) as cluster:
    cluster.run_sql("CREATE TABLE shipments (id int PRIMARY KEY, version int, document text)")
    for start in range(1, 50_000, 10_000):
        cluster.run_sql(f"INSERT INTO shipments SELECT id, 0, repeat('x', 1000) FROM generate_series({start}, {start + 9999}) id")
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
