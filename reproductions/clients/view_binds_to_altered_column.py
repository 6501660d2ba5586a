# Expected failure: WRONG-7
"""Exits 1 if a view whose CREATE commits after another session's DROP or RENAME COLUMN is created broken or reads another column."""
import sys
from harness import *
from clients_support import *

def create_view_during_changes(table, definition, changes):
    """Returns whether the view's block committed. The control commits the block before the changes."""
    cluster.run_sql(f"CREATE TABLE {table} (id int, gross int, net int)")
    cluster.run_sql(f"INSERT INTO {table} VALUES (1, 120, 100)")
    with cluster.connect() as connection:
        connection.execute("BEGIN")
        connection.execute(definition)
        if IS_CONTROL:
            connection.execute("COMMIT")
        for change in changes:
            print(f"  ALTER TABLE {table} {change}: {cluster.try_sql(f'ALTER TABLE {table} {change}', 3)}")
        try:
            connection.execute("COMMIT")
            return True
        except psycopg.Error as error:
            print(f"  COMMIT: {error.sqlstate}")
            return False

def check_result(query, expected):
    actual = cluster.try_sql(query)
    print(f"{query}: expected={expected} actual={actual}")
    return actual == expected

with exit_on_setup_failure(), Cluster("view_binding", 17500, workers=1) as cluster:
    results = []
    if create_view_during_changes("renamed", "CREATE VIEW gross_amounts AS SELECT gross FROM renamed", ["RENAME gross TO total", "RENAME net TO gross"]):
        results.append(check_result("SELECT * FROM gross_amounts", [(120,)]))
    if create_view_during_changes("single", "CREATE VIEW single_amounts AS SELECT gross FROM single", ["RENAME gross TO total"]):
        results.append(check_result("SELECT * FROM single_amounts", [(120,)]))
    if create_view_during_changes("dropped", "CREATE MATERIALIZED VIEW gross_total AS SELECT sum(gross) FROM dropped", ["DROP gross"]):
        results.append(check_result("SELECT count(gross) FROM dropped", [(1,)]))
sys.exit(not all(results))
