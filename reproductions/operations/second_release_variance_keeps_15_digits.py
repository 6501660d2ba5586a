"""Exits 1 if an upgraded view with removed input rounds the arguments of a variance. Needs TERMFLOW_SECOND_RELEASE."""
from operator_support import *


def has_bug():
    cluster = UpgradableCluster("rounded_variance", 21490, workers=1)
    cluster.checkout = check_setup(os.environ.get("TERMFLOW_SECOND_RELEASE"), "set TERMFLOW_SECOND_RELEASE to a checkout of commit 6d0b823e")
    with cluster:
        cluster.run_sql("CREATE TABLE readings (sensor int, amount float8) WITH (retention = '1 second')")
        cluster.run_sql("CREATE MATERIALIZED VIEW variances AS SELECT sensor, var_samp(amount) FROM readings GROUP BY 1")
        cluster.run_sql("INSERT INTO readings VALUES (1, 1000000000000001), (1, 1000000000000002), (1, 1000000000000003)")
        cluster.run_sql("FLUSH")
        check_setup(wait_until(lambda: cluster.run_sql("SELECT count(*) FROM readings") == [(0,)], 30), "retention removed no row")
        cluster.upgrade()
        check_setup(wait_until(lambda: cluster.run_sql("SELECT state FROM termflow.views") == [("RUNNING",)], 60), "the view does not run")
        rows = cluster.try_sql("TABLE variances")
        print(f"expected=[(1, 1.0)] or error 55000, actual={rows}")
        return rows != [(1, 1.0)] and not str(rows).startswith("ERROR 55000")


run_main(has_bug)
