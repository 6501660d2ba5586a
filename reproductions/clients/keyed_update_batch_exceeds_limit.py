# Expected failure: PROMISE-5
"""Exits 1 if a block of 1,100 UPDATEs that each name one primary key value, in SQLAlchemy's form, fails or takes over 60 s."""
import sys
from harness import *
from clients_support import *

ROW_COUNT = 1100
# SQLAlchemy casts each parameter, and psycopg declares a small Python int as smallint.
UPDATE = "UPDATE shipments SET amount = 1 WHERE id = %s" + ("" if IS_CONTROL else "::INTEGER")

with exit_on_setup_failure(), Cluster("keyed_batch", 17660, workers=1) as cluster:
    cluster.run_sql("CREATE TABLE shipments (id int PRIMARY KEY, amount int)")
    cluster.run_sql(f"INSERT INTO shipments SELECT generate_series(1, {ROW_COUNT}), 0")
    start, actual = time.time(), "committed"
    with cluster.connect() as connection:
        try:
            with connection.transaction():
                for key in range(1, ROW_COUNT + 1):
                    connection.execute(UPDATE, [key])
                    if time.time() - start > 60:
                        actual = f"only {key} statements have run"
                        raise psycopg.Rollback()
        except psycopg.Error as error:
            actual = f"{error.sqlstate} at statement {key}"
    print(f"expected=committed actual={actual}, after {time.time() - start:.1f} s")
sys.exit(actual != "committed")
