# Expected failure: WRONG-18
"""Exits 1 if an upgraded view with a defective plan and removed input returns wrong rows. Needs TERMFLOW_FIRST_RELEASE."""
from operator_support import *

# The control has no retention, so the view is replaced.
OPTIONS = "" if IS_CONTROL else "WITH (retention = '1 second')"
# PostgreSQL's result. '1 month' equals '30 days', but the two give different dates.
EXPECTED = [(3, "2027-03-01"), (4, "2027-03-03")]


def has_bug():
    with UpgradableCluster("defective_plan", 21900, workers=1) as cluster:
        cluster.run_sql("CREATE TABLE starts (id int PRIMARY KEY, day date)")
        cluster.run_sql("INSERT INTO starts VALUES (1, '2027-02-01')")
        cluster.run_sql(f"CREATE TABLE terms (id int, duration interval) {OPTIONS}")
        cluster.run_sql("CREATE MATERIALIZED VIEW due_dates AS SELECT id, (SELECT max(day + duration)::date::text FROM starts) AS due_date FROM terms")
        cluster.run_sql("INSERT INTO terms VALUES (1, '1 day')")
        cluster.run_sql("FLUSH")
        if not IS_CONTROL:
            check_setup(wait_until(lambda: cluster.run_sql("SELECT count(*) FROM terms") == [(0,)], 30), "retention removed no row")
        cluster.upgrade()
        time.sleep(10)
        # Both rows arrive after the upgrade.
        cluster.run_sql("INSERT INTO terms VALUES (3, '1 month'), (4, '30 days')")
        cluster.run_sql("FLUSH")
        actual = cluster.try_sql("SELECT * FROM due_dates WHERE id > 1 ORDER BY id")
        print(cluster.run_sql("SELECT state, last_error FROM termflow.views"))
        print(f"expected={EXPECTED} or an error, actual={actual}")
        return isinstance(actual, list) and actual != EXPECTED


run_main(has_bug)
