"""Exits 1 if a plain view reads another column of a pinned view that was replaced, and whose columns were then renamed.

With --control the view is not replaced.
"""
import sys
from harness import *
from clients_support import *

DEFINITION = "MATERIALIZED VIEW totals AS SELECT sum(amount) AS total, sum(amount * 100) AS total_new FROM events"

with exit_on_setup_failure(), Cluster("pinned_column_rename", 17870, workers=1) as cluster, cluster.connect() as reader:
    for statement in ["CREATE TABLE events (amount int)", "INSERT INTO events VALUES (5)", f"CREATE {DEFINITION}",
                      "CREATE VIEW report AS SELECT total_new AS total FROM totals"]:
        cluster.run_sql(statement)
    reader.execute("BEGIN")
    reader.execute("SELECT * FROM totals")
    if not IS_CONTROL:
        cluster.run_sql(f"CREATE OR REPLACE {DEFINITION} WHERE amount > 0")
    cluster.run_sql("ALTER MATERIALIZED VIEW totals RENAME COLUMN total TO total_old")
    cluster.run_sql("ALTER MATERIALIZED VIEW totals RENAME COLUMN total_new TO total")
    expected = cluster.run_sql("SELECT total FROM report")
    try:
        actual = reader.execute("SELECT total FROM report").fetchall()
    except psycopg.errors.SerializationFailure:
        actual = expected
print(f"expected={expected} actual={actual}")
sys.exit(actual != expected)
