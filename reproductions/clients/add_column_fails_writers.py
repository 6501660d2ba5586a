# Expected failure: PROMISE-4
"""Exits 1 if ADD COLUMN, RENAME COLUMN or DROP COLUMN fails a concurrent writer that does not name that column."""
import sys
from harness import *
from clients_support import *

def run_block(table, change, statement_after):
    with cluster.connect() as connection:
        try:
            connection.execute("BEGIN")
            connection.execute(f"INSERT INTO {table} (id, amount) VALUES (1, 1)")
            if not IS_CONTROL:
                # In PostgreSQL the ALTER waits for the block, so it runs on its own connection without blocking this one.
                other_connection.pgconn.send_query(f"ALTER TABLE {table} {change}".encode())
                time.sleep(1)
            connection.execute(statement_after.format(table))
            connection.execute("COMMIT")
            result = "committed"
        except psycopg.Error as error:
            result = f"{error.sqlstate} {error}"
    while other_connection.pgconn.get_result():
        pass
    return result

with exit_on_setup_failure(), Cluster("add_column_writers", 17410, workers=1) as cluster:
    other_connection = cluster.connect()
    results = []
    for key in ["", "PRIMARY KEY"]:
        for change in ["ADD COLUMN source text", "RENAME COLUMN note TO remark", "DROP COLUMN note"]:
            for statement in ["INSERT INTO {} (id, amount) VALUES (2, 2)", "SELECT * FROM {}"]:
                table = f"events_{len(results)}"
                cluster.run_sql(f"CREATE TABLE {table} (id int {key}, amount int, note text)")
                results.append(run_block(table, change, statement))
                print(f"{key or 'append-only'}; {change}; {statement.format(table)}: expected=committed actual={results[-1]}")
sys.exit(any(result != "committed" for result in results))
