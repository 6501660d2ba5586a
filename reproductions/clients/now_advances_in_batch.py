"""Exits 1 if now() differs between the statements of one query or pipeline, so that a sweep deletes the rows just written.

With --control the statements are in a transaction block.
"""
import sys
from harness import *
from clients_support import *

STATEMENTS = ["INSERT INTO stock VALUES (1, now()), (2, now()) ON CONFLICT (id) DO UPDATE SET seen_at = now()",
              "DELETE FROM stock WHERE seen_at < now()"]
if IS_CONTROL:
    STATEMENTS = ["BEGIN", *STATEMENTS, "COMMIT"]


def run_sweep(connection, is_pipeline):
    connection.execute("DROP TABLE IF EXISTS stock")
    connection.execute("CREATE TABLE stock (id int PRIMARY KEY, seen_at timestamptz)")
    connection.execute("INSERT INTO stock VALUES (1, '2020-01-01'), (3, '2020-01-01')")
    if is_pipeline:
        with connection.pipeline():
            for statement in STATEMENTS:
                connection.execute(statement)
    else:
        connection.execute("; ".join(STATEMENTS))
    return connection.execute("SELECT id FROM stock ORDER BY id").fetchall()


with (exit_on_setup_failure(), PostgresServer(17850), Cluster("now_in_batch", 17840, workers=1) as cluster,
      cluster.connect() as termflow, connect_to_port(17850) as postgres):
    expected, actual = ([run_sweep(connection, is_pipeline) for is_pipeline in (False, True)] for connection in (postgres, termflow))
print(f"expected={expected} actual={actual}")
sys.exit(actual != expected)
