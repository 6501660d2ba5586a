"""Exits 1 if a correct view with compared float sums and an unrelated EXISTS, whose input retention has removed, is unreadable after the upgrade.

The control writes the EXISTS as an uncorrelated IN. Needs TERMFLOW_SECOND_RELEASE.
"""
from operator_support import *

CONDITION = "depot IN (SELECT id FROM depots)" if IS_CONTROL else "EXISTS (SELECT FROM depots WHERE id = depot)"
VIEWS = {
    "large_depots": (f"""SELECT depot, sum(weight) FROM loads WHERE {CONDITION}
        GROUP BY depot HAVING sum(weight) > (SELECT sum(weight) / 10 FROM loads)""", [(2, 200)]),
}


def has_bug():
    cluster = UpgradableCluster("upgrade_refuses_view_with_unrelated_exists", 23330, workers=1)
    cluster.checkout = check_setup(os.environ.get("TERMFLOW_SECOND_RELEASE"), "set TERMFLOW_SECOND_RELEASE to a checkout of commit 6d0b823e")

    def read_views():
        return {name: cluster.try_sql(f"SELECT * FROM {name} ORDER BY 1") for name in VIEWS}

    expected = {name: rows for name, (_, rows) in VIEWS.items()}
    with cluster:
        cluster.run_sql("CREATE TABLE loads (depot int, weight float8, price numeric(8, 2)) WITH (retention = '1 second')")
        cluster.run_sql("CREATE TABLE depots (id int PRIMARY KEY)")
        cluster.run_sql("INSERT INTO depots VALUES (1), (2)")
        for name, (query, _) in VIEWS.items():
            cluster.run_sql(f"CREATE MATERIALIZED VIEW {name} AS {query}")
        cluster.run_sql("INSERT INTO loads VALUES (1, 10, 1.5), (2, 200, 2.5), (3, 400, 4)")
        check_setup(wait_until(lambda: cluster.run_sql("TABLE loads") == [], 30), "retention removed no row")
        check_setup(read_views() == expected, f"a view is wrong before the upgrade: {read_views()}")
        cluster.upgrade()
        has_passed = wait_until(lambda: read_views() == expected, 15)
        for name, actual in read_views().items():
            print(f"{name}: expected={expected[name]}, {actual=}")
        return not has_passed


run_main(has_bug)
