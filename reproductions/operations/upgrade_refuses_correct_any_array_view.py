"""Exits 1 if a correct view with `char(2) = ANY (ARRAY[...])`, whose input retention has removed, is unreadable after the upgrade.

The control writes the same condition with IN. Needs TERMFLOW_SECOND_RELEASE.
"""
from operator_support import *

CONDITION = "country IN ('DE', 'FR')" if IS_CONTROL else "country = ANY (ARRAY['DE', 'FR'])"
EXPECTED = [(30,)]


def has_bug():
    cluster = UpgradableCluster("correct_any_array", 21510, workers=1)
    cluster.checkout = check_setup(os.environ.get("TERMFLOW_SECOND_RELEASE"), "set TERMFLOW_SECOND_RELEASE to a checkout of commit 6d0b823e")
    with cluster:
        cluster.run_sql("CREATE TABLE duties (country char(2), amount int) WITH (retention = '1 second')")
        cluster.run_sql(f"CREATE MATERIALIZED VIEW total AS SELECT sum(amount) FROM duties WHERE {CONDITION}")
        cluster.run_sql("INSERT INTO duties VALUES ('DE', 10), ('FR', 20), ('PL', 40)")
        check_setup(wait_until(lambda: cluster.run_sql("TABLE duties") == [], 30), "retention removed no row")
        check_setup(cluster.run_sql("TABLE total") == EXPECTED, "the view is wrong before the upgrade")
        cluster.upgrade()
        has_passed = wait_until(lambda: cluster.run_sql("TABLE total") == EXPECTED, 15)
        print(f"expected={EXPECTED}, actual={cluster.try_sql('TABLE total')}")
        return not has_passed


run_main(has_bug)
