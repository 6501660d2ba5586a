"""Exits 1 if a view that release 6d0b823e planned or maintained wrongly stays wrong after the upgrade, or if a correct one is replaced.

Needs TERMFLOW_SECOND_RELEASE.
"""
from operator_support import *

# Each view has its options, its query and its expected rows.
DEFECTIVE_VIEWS = {
    "elements": ("", "SELECT DISTINCT ON (truck) truck, unnest(stops) FROM trips ORDER BY truck, miles DESC", [(1, 8), (1, 9)]),
    "ordered": ("", "SELECT array_agg(stop) FROM trips, unnest(stops) stop WHERE hours = 2", [([9, 8],)]),
    "no_columns": ("", "SELECT count(*) FROM (SELECT FROM trips WHERE truck = 0 UNION SELECT FROM trucks WHERE id = 0) s", [(0,)]),
    "skipping": ("WITH (on_error = 'skip')", "SELECT count(*), percentile_disc(1) WITHIN GROUP (ORDER BY miles / hours) FROM trips", [(1, 50)]),
    "suspended": ("", "SELECT id, speed FROM trucks LEFT JOIN (SELECT miles, miles / hours AS speed FROM trips) s ON miles = id", [(100, 50)]),
    "expired": ("", "SELECT truck FROM trips WHERE ended_at > now() - INTERVAL '1 month' AND miles * 1000 / hours / 3600 > 0", [(1,)]),
}
# Its state can hold a wrong rank without any sign of that.
RANKS = "SELECT rank() OVER (ORDER BY miles) FROM trips WHERE ended_at > now() - INTERVAL '1 hour'"
CORRECT_VIEWS = {
    "sliding": "SELECT truck, sum(miles), count(DISTINCT hours) FROM trips WHERE ended_at > now() - INTERVAL '1 hour' GROUP BY 1",
    "joined": "SELECT id, mean FROM trucks LEFT JOIN (SELECT miles, avg(hours::float8) AS mean FROM trips GROUP BY 1) s ON miles = id",
    "all_ranks": "SELECT rank() OVER (ORDER BY miles) FROM trips",
    "subtotals": "SELECT truck, sum(miles) FROM trips GROUP BY ROLLUP (truck)",
    "series": "SELECT count(*) FROM trips, generate_series(1, hours) hour",
}


def has_bug():
    cluster = UpgradableCluster("defective_plans", 21450, workers=2)
    cluster.checkout = check_setup(os.environ.get("TERMFLOW_SECOND_RELEASE"), "set TERMFLOW_SECOND_RELEASE to a checkout of commit 6d0b823e")

    def read_rows(name):
        rows = cluster.try_sql(f"TABLE {name}")
        return rows if isinstance(rows, str) else sorted(rows, key=str)

    def list_wrong_views():
        return {name: rows for name, (_, _, expected) in DEFECTIVE_VIEWS.items() if (rows := read_rows(name)) != expected}

    def read_oid(name):
        return cluster.run_sql(f"SELECT oid FROM pg_class WHERE relname = '{name}'")

    with cluster:
        cluster.run_sql("CREATE TABLE trips (truck int, miles int, hours int, stops int[], ended_at timestamptz)")
        cluster.run_sql("CREATE TABLE trucks (id int PRIMARY KEY)")
        for name, (options, query, _) in DEFECTIVE_VIEWS.items():
            cluster.run_sql(f"CREATE MATERIALIZED VIEW {name} {options} AS {query}")
        for name, query in {"ranks": RANKS, **CORRECT_VIEWS}.items():
            cluster.run_sql(f"CREATE MATERIALIZED VIEW {name} AS {query}")
        cluster.run_sql("INSERT INTO trips VALUES (1, 100, 2, '{9,8}', now()), (1, 70, 0, '{7}', '2000-01-01')")
        cluster.run_sql("INSERT INTO trucks VALUES (100)")
        cluster.run_sql("FLUSH")
        check_setup(list_wrong_views().keys() == DEFECTIVE_VIEWS.keys(), "a defective view is right before the upgrade")
        ranks_oid = read_oid("ranks")
        correct_views = {name: (read_oid(name), read_rows(name)) for name in CORRECT_VIEWS}
        cluster.upgrade()
        is_repaired = wait_until(lambda: not list_wrong_views() and read_oid("ranks") != ranks_oid, 90)
        changed_views = [name for name in CORRECT_VIEWS if (read_oid(name), read_rows(name)) != correct_views[name]]
        print(f"wrong: {list_wrong_views()}, ranks replaced: {read_oid('ranks') != ranks_oid}, correct but changed: {changed_views}")
        return not is_repaired or bool(changed_views)


run_main(has_bug)
