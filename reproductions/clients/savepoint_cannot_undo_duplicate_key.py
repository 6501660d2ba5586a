# Expected failure: WRONG-17
"""Exits 1 if an INSERT of an existing primary key succeeds in a block, so that a query sees the key twice and a savepoint cannot undo it."""
import sys
from harness import *
from clients_support import *

def import_rows(port):
    observations = []
    with connect_to_port(port) as connection:
        connection.execute("CREATE TABLE vehicles (id int PRIMARY KEY)")
        connection.execute("INSERT INTO vehicles VALUES (1)")
        try:
            with connection.transaction():
                for key in [3 if IS_CONTROL else 1, 2]:
                    with contextlib.suppress(psycopg.errors.UniqueViolation), connection.transaction():
                        connection.execute("INSERT INTO vehicles VALUES (%s)", [key])
                observations.append(connection.execute("SELECT id FROM vehicles ORDER BY id").fetchall())
            observations.append("committed")
        except psycopg.Error as error:
            observations.append(error.sqlstate)
        return observations + [connection.execute("SELECT id FROM vehicles ORDER BY id").fetchall()]

with exit_on_setup_failure(), PostgresServer(17619) as postgres, Cluster("savepoint_duplicate", 17610, workers=1) as cluster:
    expected, actual = import_rows(postgres.port), import_rows(cluster.port)
print(f"[rows in the block, outcome, final rows]: expected={expected} actual={actual}")
sys.exit(expected != actual)
