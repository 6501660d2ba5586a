"""Exits 1 if an upgraded view with a case-insensitive pattern counts deleted rows, or is suspended by their deletion.

Release 6d0b823e folds cases differently, so a retraction after the upgrade does not match its insertion.
The control starts on the current code. Needs TERMFLOW_SECOND_RELEASE.
"""
from operator_support import *

# Each view has its query and its expected rows for an empty table.
VIEWS = {
    "street_count": ("SELECT count(*) FROM addresses WHERE line ~* 'ΟΔΟΣ'", [(0,)]),
    "street_flags": ("SELECT id, line ~* 'straße' AS is_street FROM addresses", []),
}


def has_bug():
    cluster = UpgradableCluster("case_insensitive_pattern", 21480, workers=1)
    second_release = check_setup(os.environ.get("TERMFLOW_SECOND_RELEASE"), "set TERMFLOW_SECOND_RELEASE to a checkout of commit 6d0b823e")
    cluster.checkout = "." if IS_CONTROL else second_release
    with cluster:
        cluster.run_sql("CREATE TABLE addresses (id int PRIMARY KEY, line text)")
        for name, (query, _) in VIEWS.items():
            cluster.run_sql(f"CREATE MATERIALIZED VIEW {name} AS {query}")
        cluster.run_sql("INSERT INTO addresses VALUES (1, 'οδος Ερμου 5'), (2, 'HAUPTSTRAẞE 1')")
        cluster.run_sql("FLUSH")
        cluster.upgrade()
        check_setup(wait_until(lambda: cluster.run_sql("TABLE addresses"), 60), "the table is unreadable after the upgrade")
        cluster.run_sql("DELETE FROM addresses")
        cluster.run_sql("FLUSH")

        def list_wrong_views():
            return {name: rows for name, (_, expected) in VIEWS.items() if (rows := cluster.try_sql(f"TABLE {name}")) != expected}

        has_passed = wait_until(lambda: not list_wrong_views(), 40)
        print(cluster.run_sql("SELECT view_name, state, last_error FROM termflow.views"))
        print(f"table={cluster.run_sql('TABLE addresses')}, wrong views={list_wrong_views()}")
        return not has_passed


run_main(has_bug)
