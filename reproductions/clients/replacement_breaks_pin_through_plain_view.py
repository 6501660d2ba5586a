"""Exits 1 if CREATE OR REPLACE MATERIALIZED VIEW fails a block that has pinned the view through an unchanged plain view.

With --control the block reads the materialized view directly.
"""
import sys
from harness import *
from clients_support import *

QUERY = f"SELECT total FROM {'totals' if IS_CONTROL else 'report'}"

with exit_on_setup_failure(), Cluster("pin_through_plain_view", 17860, workers=1) as cluster, cluster.connect() as reader:
    for statement in ["CREATE TABLE events (amount int)", "INSERT INTO events VALUES (5)",
                      "CREATE MATERIALIZED VIEW totals AS SELECT sum(amount) AS total FROM events",
                      "CREATE VIEW report AS SELECT total FROM totals"]:
        cluster.run_sql(statement)
    reader.execute("BEGIN")
    expected = reader.execute(QUERY).fetchall()
    cluster.run_sql("CREATE OR REPLACE MATERIALIZED VIEW totals AS SELECT sum(amount) + 100 AS total FROM events")
    try:
        actual = reader.execute(QUERY).fetchall()
    except psycopg.Error as error:
        actual = f"{error.sqlstate} {error}"
print(f"expected={expected} actual={actual}")
sys.exit(actual != expected)
