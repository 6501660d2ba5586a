# Expected failure: LOSS-5
"""Exits 1 if a block's DROP TABLE staging removes the table that another session has meanwhile renamed to live and written to."""
import sys
from harness import *
from clients_support import *

with exit_on_setup_failure(), Cluster("drop_renamed", 17510, workers=1) as cluster:
    cluster.run_sql("CREATE TABLE staging (id int)")
    cluster.run_sql("CREATE TABLE other (id int)")
    with cluster.connect() as connection:
        connection.execute("BEGIN")
        connection.execute("DROP TABLE other" if IS_CONTROL else "DROP TABLE staging")
        # In PostgreSQL this RENAME waits for the block, and then fails with 42P01.
        rename_result = cluster.try_sql("ALTER TABLE staging RENAME TO live", 3)
        insert_result = cluster.try_sql("INSERT INTO live VALUES (1)", 3)
        try:
            commit_result = connection.execute("COMMIT").statusmessage
        except psycopg.Error as error:
            commit_result = error.sqlstate
    actual = cluster.try_sql("SELECT id FROM live")
print(f"RENAME: {rename_result}; INSERT: {insert_result}; COMMIT: {commit_result}")
print(f"expected: [(1,)] if the INSERT was acknowledged; actual: {actual}")
sys.exit(insert_result == "INSERT 0 1" and actual != [(1,)])
