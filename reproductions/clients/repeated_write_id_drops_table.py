# Expected failure: LOSS-4
"""Exits 1 if repeating the write id of a block that drops, creates and fills a table deletes a row acknowledged after the original."""
import sys
from harness import *
from clients_support import *

def run_block():
    statements = ["SET termflow.write_id = 'loader:1'", "BEGIN", "DROP TABLE IF EXISTS rates", "CREATE TABLE IF NOT EXISTS rates (id int)",
                  "INSERT INTO rates VALUES (1)", "COMMIT"]
    with cluster.connect() as connection:
        try:
            for statement in statements:
                if not (IS_CONTROL and statement.startswith("DROP")):
                    connection.execute(statement)
            return "committed"
        except psycopg.Error as error:
            return f"refused with {error.sqlstate}"

with exit_on_setup_failure(), Cluster("write_id_drop", 17520, workers=1) as cluster:
    cluster.run_sql("CREATE TABLE rates (id int)")
    original_result = run_block()
    cluster.run_sql("INSERT INTO rates VALUES (2)")
    repeat_result = run_block()
    actual = [row[0] for row in cluster.run_sql("SELECT id FROM rates ORDER BY id")]
expected = [1, 2] if original_result == "committed" else [2]
print(f"original {original_result}, repeat {repeat_result}: expected={expected} actual={actual}")
sys.exit(actual != expected)
