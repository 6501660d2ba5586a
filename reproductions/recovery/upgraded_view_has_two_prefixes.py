"""Exits 1 if an upgrade or a replacement leaves a readable view that has two ranges of one table, or if the remedy fails.

Needs TERMFLOW_SECOND_RELEASE.
"""
from operator_support import *

TOTAL = "SELECT sum(amount) AS total FROM orders"
DIFFERENCE = "SELECT {0}.total - {1}.total AS difference FROM {0}, {1}"


def subscribe(cluster, view):
    with cluster.connect() as connection:
        result = connection.pgconn.exec_(f"COPY (SUBSCRIBE {view}) TO STDOUT".encode())
        sqlstate = result.error_field(psycopg.pq.DiagnosticField.SQLSTATE)
        connection.close()
        return sqlstate.decode() if sqlstate else "accepted"


def has_bug():
    cluster = UpgradableCluster("upgraded_prefixes", 21500, workers=1)
    cluster.checkout = check_setup(os.environ.get("TERMFLOW_SECOND_RELEASE"), "set TERMFLOW_SECOND_RELEASE to a checkout of commit 6d0b823e")
    with cluster:
        for statement in ["CREATE TABLE orders (amount int) WITH (partitions = 1)", "INSERT INTO orders VALUES (1000)",
                          f"CREATE MATERIALIZED VIEW first_total AS {TOTAL}", f"CREATE MATERIALIZED VIEW second_total AS {TOTAL}",
                          "CREATE MATERIALIZED VIEW consistent AS " + DIFFERENCE.format("first_total", "second_total"),
                          "ALTER TABLE orders SET (retention = '1 second')"]:
            cluster.run_sql(statement)
        check_setup(wait_until(lambda: cluster.run_sql("SELECT count(*) FROM orders") == [(0,)], 60), "retention removed no row")
        for statement in ["ALTER TABLE orders SET (retention = 'unlimited')", "INSERT INTO orders VALUES (5)",
                          f"CREATE MATERIALIZED VIEW new_total AS {TOTAL}",
                          "CREATE MATERIALIZED VIEW mixed AS " + DIFFERENCE.format("first_total", "new_total"),
                          "CREATE MATERIALIZED VIEW dependent AS TABLE mixed"]:
            cluster.run_sql(statement)
        cluster.upgrade()
        checks = [
            ("ERROR 55000", cluster.try_sql("TABLE mixed")),
            ("ERROR 55000", cluster.try_sql("TABLE dependent")),
            ("55000", subscribe(cluster, "mixed")),
            ("[(0,)]", cluster.try_sql("TABLE consistent")),
            ("ERROR 55000", cluster.try_sql(f"CREATE OR REPLACE MATERIALIZED VIEW second_total WITH (rebuild) AS {TOTAL}")),
            ("[(0,)]", cluster.try_sql("TABLE consistent")),
            ("CREATE", cluster.try_sql("CREATE OR REPLACE MATERIALIZED VIEW mixed WITH (allow_removed_rows) AS "
                                       f"SELECT expanded.total - new_total.total AS difference FROM ({TOTAL}) expanded, new_total")),
            ("[(0,)]", cluster.try_sql("TABLE dependent")),
        ]
    for expected, actual in checks:
        print(f"expected={expected} actual={actual}")
    return not all(str(actual).startswith(expected) for expected, actual in checks)


run_main(has_bug)
