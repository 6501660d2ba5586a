# Expected failure: WRONG-7
"""Exits 1 if CREATE OR REPLACE MATERIALIZED VIEW makes a dependent view read another table after a concurrent rename."""
from operator_support import *

EXPECTED = [(1, 100)]


def rename_table(cluster):
    for statement in ["ALTER TABLE rates RENAME TO old_rates", "CREATE TABLE rates (id int, rate int)", "INSERT INTO rates VALUES (1, 999)"]:
        cluster.try_sql(statement, 5)


def has_bug():
    with Cluster("rebound_dependent", 23400, workers=1) as cluster:
        for statement in ["CREATE TABLE shipments (id int)", "CREATE TABLE rates (id int, rate int)",
                          "INSERT INTO shipments VALUES (1)", "INSERT INTO rates VALUES (1, 100)",
                          "CREATE MATERIALIZED VIEW active AS SELECT id FROM shipments",
                          "CREATE MATERIALIZED VIEW prices AS SELECT id, rate FROM active JOIN rates USING (id)"]:
            cluster.run_sql(statement)
        if IS_CONTROL:
            rename_table(cluster)
        with cluster.connect() as connection:
            connection.execute("BEGIN")
            connection.execute("CREATE OR REPLACE MATERIALIZED VIEW active AS SELECT id FROM shipments WHERE id > 0")
            if not IS_CONTROL:
                rename_table(cluster)
                if cluster.run_sql("SELECT count(*) FROM rates") != [(1,)]:
                    print("the rename was refused")
                    return False
            try:
                connection.execute("COMMIT")
            except psycopg.Error as error:
                print(f"COMMIT failed with {error.sqlstate}")
        cluster.run_sql("FLUSH")
        actual = cluster.run_sql("SELECT * FROM prices")
        print(f"expected={EXPECTED} actual={actual}")
        return actual != EXPECTED


run_main(has_bug)
