"""Exits 1 if a block's ADD COLUMN ... DEFAULT now() stores the time of COMMIT, because another session has created a table.

--control omits the other session's CREATE TABLE.
"""
import sys, time
from clients_support import IS_CONTROL, exit_on_setup_failure
from harness import Cluster

with exit_on_setup_failure(), Cluster("deferred_alter_now", 27400, workers=1) as cluster:
    cluster.run_sql("CREATE TABLE tariffs (id int)")
    cluster.run_sql("INSERT INTO tariffs VALUES (1)")
    with cluster.connect() as connection:
        connection.execute("BEGIN")
        expected = connection.execute("SELECT now()::text").fetchall()
        connection.execute("ALTER TABLE tariffs ADD COLUMN valid_from timestamptz DEFAULT now()")
        time.sleep(2)
        if not IS_CONTROL:
            cluster.run_sql("CREATE TABLE unrelated (id int)")
        connection.execute("COMMIT")
    actual = cluster.run_sql("SELECT valid_from::text FROM tariffs")
print(f"expected={expected} actual={actual}")
sys.exit(actual != expected)
