"""Exits 1 unless a block with DROP CASCADE gets 40001 after another session has created a dependent, and its retry succeeds."""
import sys

from harness import *

with Cluster("block_drop", 17640, workers=1) as cluster, cluster.connect() as connection:
    actual = []
    for kind in ("VIEW", "MATERIALIZED VIEW"):
        cluster.run_sql("CREATE TABLE events (id int)")
        connection.execute("BEGIN; DROP TABLE events CASCADE")
        cluster.run_sql(f"CREATE {kind} counts AS SELECT count(*) FROM events")
        try:
            connection.execute("COMMIT")
        except psycopg.Error as error:
            actual.append(error.sqlstate)
        actual.append(cluster.try_sql("TABLE counts"))
        actual.append(cluster.try_sql("BEGIN; DROP TABLE events; COMMIT").split()[1])
        connection.execute("BEGIN; DROP TABLE events CASCADE; COMMIT")
expected = ["40001", [(0,)], "2BP01"] * 2
print(f"expected: {expected}; actual: {actual}")
sys.exit(actual != expected)
