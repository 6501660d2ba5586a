"""Exits 1 if a block's ADD COLUMN reads its default in the time zone at COMMIT, because another session has created a table.

--control omits the other session's CREATE TABLE.
"""
import sys
from clients_support import IS_CONTROL, exit_on_setup_failure
from harness import Cluster

EXPECTED = [(1, "2023-12-31 15:00:00+00"), (2, "2023-12-31 15:00:00+00")]

with exit_on_setup_failure(), Cluster("deferred_alter_time_zone", 27420, workers=1) as cluster:
    cluster.run_sql("CREATE TABLE tariffs (id int)")
    cluster.run_sql("INSERT INTO tariffs VALUES (1)")
    with cluster.connect() as connection:
        for statement in ["BEGIN", "SET TIME ZONE 'Asia/Tokyo'",
                          "ALTER TABLE tariffs ADD COLUMN valid_from timestamptz DEFAULT '2024-01-01 00:00'", "RESET timezone"]:
            connection.execute(statement)
        if not IS_CONTROL:
            cluster.run_sql("CREATE TABLE unrelated (id int)")
        connection.execute("COMMIT")
    cluster.run_sql("INSERT INTO tariffs VALUES (2)")
    actual = cluster.run_sql("SELECT id, valid_from::text FROM tariffs ORDER BY id")
print(f"expected={EXPECTED} actual={actual}")
sys.exit(actual != EXPECTED)
