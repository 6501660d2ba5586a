"""Exits 1 if a healthy view of 6d0b823e stays unreadable after the upgrade, because one of its dependents is suspended.

The view has a defective plan and all of its input, so CHANGELOG.md asks the operator to do nothing. The copy of the
suspended dependent fails each automatic replacement, and the statement that the error recommends. A healthy
sibling is unreadable too. No error may name a replacement after the switch (PROMISE-40).
--control omits the row on which the dependent fails.
"""
from operator_support import *

QUERY = "SELECT DISTINCT ON (truck_id) truck_id, hours, unnest(stops) AS stop FROM trips ORDER BY truck_id, id DESC"


def has_bug():
    cluster = UpgradableCluster("suspended_dependent_blocks_repair", 23100, workers=1)
    cluster.checkout = check_setup(os.environ.get("TERMFLOW_SECOND_RELEASE"), "set TERMFLOW_SECOND_RELEASE")
    with cluster:
        cluster.run_sql("CREATE TABLE trips (id int, truck_id int, hours int, stops text[])")
        cluster.run_sql("INSERT INTO trips VALUES (1, 1, 5, '{Ulm}')")
        cluster.run_sql(f"CREATE MATERIALIZED VIEW latest_stops AS {QUERY}")
        cluster.run_sql("CREATE MATERIALIZED VIEW stop_count AS SELECT count(*) FROM latest_stops")
        cluster.run_sql("CREATE MATERIALIZED VIEW rates AS SELECT stop, 100 / hours AS rate FROM latest_stops")
        cluster.run_sql("CREATE MATERIALIZED VIEW top_rate AS SELECT max(rate) FROM rates")
        cluster.run_sql(f"INSERT INTO trips VALUES (2, 2, {int(IS_CONTROL)}, '{{Linz}}')")
        cluster.run_sql("FLUSH")
        check_setup(cluster.run_sql("TABLE stop_count") == [(2,)], "stop_count is wrong before the upgrade")
        cluster.upgrade()
        counts = [cluster.try_sql(query, 40) for query in ("SELECT count(*) FROM latest_stops", "TABLE stop_count")]
        print(f"latest_stops: {counts[0]}\nstop_count: {counts[1]}")
        errors = [cluster.try_sql("TABLE top_rate"), cluster.run_sql("SELECT last_error FROM termflow.views WHERE view_name = 'top_rate'")]
        print(f"top_rate: {errors}")
        print("recommended statement:", cluster.try_sql(f"CREATE OR REPLACE MATERIALIZED VIEW latest_stops AS {QUERY}"))
        return counts != [[(2,)], [(2,)]] or "(replacement)" in str(errors)


run_main(has_bug)
