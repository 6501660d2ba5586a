"""Exits 1 if an upgraded view with a rounded default of lag and removed input computes wrong rows for new input.

Needs TERMFLOW_SECOND_RELEASE.
"""
from operator_support import *

# The control has no retention, so the view is replaced.
OPTIONS = "" if IS_CONTROL else "WITH (retention = '1 second')"
# PostgreSQL's result: the default is not rounded to the column's scale.
EXPECTED = [(2, 0.25)]


def has_bug():
    cluster = UpgradableCluster("unlikely_defect", 21470, workers=1)
    cluster.checkout = check_setup(os.environ.get("TERMFLOW_SECOND_RELEASE"), "set TERMFLOW_SECOND_RELEASE to a checkout of commit 6d0b823e")
    with cluster:
        cluster.run_sql(f"CREATE TABLE readings (sensor int, amount numeric(5, 1)) {OPTIONS}")
        cluster.run_sql("CREATE MATERIALIZED VIEW previous_amounts AS "
                        "SELECT sensor, (lag(amount, 1, '0.25') OVER (PARTITION BY sensor ORDER BY amount))::float8 AS amount FROM readings")
        cluster.run_sql("INSERT INTO readings VALUES (1, 10)")
        cluster.run_sql("FLUSH")
        if not IS_CONTROL:
            check_setup(wait_until(lambda: cluster.run_sql("SELECT count(*) FROM readings") == [(0,)], 30), "retention removed no row")
        cluster.upgrade()
        check_setup(wait_until(lambda: cluster.run_sql("TABLE readings") is not None, 60), "the table is unreadable after the upgrade")
        cluster.run_sql("INSERT INTO readings VALUES (2, 20)")
        cluster.run_sql("FLUSH")

        def read_new_rows():
            return cluster.try_sql("SELECT * FROM previous_amounts WHERE sensor = 2")

        def is_correct_or_refused():
            rows = read_new_rows()
            return rows == EXPECTED or str(rows).startswith("ERROR 55000")

        has_passed = wait_until(is_correct_or_refused, 15)
        print(cluster.run_sql("SELECT state, last_error FROM termflow.views"))
        print(f"expected={EXPECTED} or error 55000, actual={read_new_rows()}")
        return not has_passed


run_main(has_bug)
