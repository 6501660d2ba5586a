# Expected failure: LOSS-3
"""Exits 1 if the write id of a block that failed before its first write discards a later, unrelated, acknowledged INSERT."""
import sys
from harness import *
from clients_support import *

def run_block(connection, query):
    connection.execute("SET termflow.write_id = 'loader:1'")
    with connection.transaction():
        if IS_CONTROL:
            connection.execute("INSERT INTO events VALUES (1)")
        connection.execute(query)
        if not IS_CONTROL:
            connection.execute("INSERT INTO events VALUES (1)")

with exit_on_setup_failure(), Cluster("write_id_block", 17640, workers=1) as cluster:
    cluster.run_sql("CREATE TABLE events (id int)")
    first_connection, second_connection = cluster.connect(), cluster.connect()
    first_connection.execute("SET statement_timeout = 1000")
    with contextlib.suppress(psycopg.errors.QueryCanceled):
        run_block(first_connection, "SELECT count(*) FROM generate_series(1, 2000000000)")
    # A pool gives the retry another connection, and the first connection to an unrelated writer.
    run_block(second_connection, "SELECT 1")
    tag = first_connection.execute("INSERT INTO events VALUES (2)").statusmessage
    actual = [row[0] for row in cluster.run_sql("SELECT id FROM events ORDER BY id")]
print(f"the unrelated write reported {tag}: expected=[1, 2] actual={actual}")
sys.exit(actual != [1, 2])
