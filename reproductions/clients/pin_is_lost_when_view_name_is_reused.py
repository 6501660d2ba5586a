"""Exits 1 if one REPEATABLE READ block gets two results for one name, without an error (READ-4, READ-6).

Another session redefines a plain view, swaps two views by renaming them, drops and creates a view, or drops, creates and fills a table.
With --control it uses CREATE OR REPLACE and INSERT.
"""
from log_support import *

NEW_QUERY = "SELECT 100 * sum(amount)::bigint AS total FROM sales"
CHANGES = {
    "plain": [f"CREATE OR REPLACE VIEW plain AS {NEW_QUERY}"],
    "report": ["DROP TABLE orders CASCADE", "CREATE TABLE orders (total bigint)", "CREATE VIEW report AS SELECT total FROM orders"],
    "swapped": ["ALTER MATERIALIZED VIEW swapped RENAME TO previous", "ALTER MATERIALIZED VIEW staged RENAME TO swapped"],
    "recreated": ["DROP MATERIALIZED VIEW recreated", f"CREATE MATERIALIZED VIEW recreated AS {NEW_QUERY}"],
    "reloaded": ["BEGIN; DROP TABLE reloaded; CREATE TABLE reloaded (total bigint); INSERT INTO reloaded VALUES (100); COMMIT"]}
CONTROL_CHANGES = {
    "swapped": [f"CREATE OR REPLACE MATERIALIZED VIEW swapped AS {NEW_QUERY}"],
    "recreated": [f"CREATE OR REPLACE MATERIALIZED VIEW recreated AS {NEW_QUERY}"],
    "reloaded": ["INSERT INTO reloaded VALUES (100)"]}

has_bug = False
with Cluster("pin_is_lost_when_view_name_is_reused", 6750, workers=1) as cluster:
    cluster.run_sql("CREATE TABLE sales (amount integer); INSERT INTO sales VALUES (1)")
    cluster.run_sql("CREATE TABLE reloaded (total bigint); INSERT INTO reloaded VALUES (1)")
    cluster.run_sql(f"CREATE MATERIALIZED VIEW staged AS {NEW_QUERY}")
    cluster.run_sql("CREATE VIEW plain AS SELECT sum(amount)::bigint AS total FROM sales")
    cluster.run_sql("CREATE TABLE orders (total bigint); INSERT INTO orders VALUES (1); CREATE VIEW report AS SELECT total FROM orders")
    for name in ("swapped", "recreated"):
        cluster.run_sql(f"CREATE MATERIALIZED VIEW {name} AS SELECT sum(amount)::bigint AS total FROM sales")
    for name, statements in (CONTROL_CHANGES if IS_CONTROL else CHANGES).items():
        with cluster.connect() as connection:
            connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            first_rows = connection.execute(f"SELECT total FROM {name}").fetchall()
            for statement in statements:
                cluster.run_sql(statement)
            try:
                second_rows = connection.execute(f"SELECT total FROM {name}").fetchall()
                has_bug |= second_rows != first_rows
            except psycopg.Error as error:
                second_rows = error.sqlstate
                has_bug |= IS_CONTROL or error.sqlstate != "40001"
            print(f"{name}: first read {first_rows}, second read {second_rows}")
sys.exit(int(has_bug))
