"""Exits 1 if a view that 6d0b823e suspended for an error that PostgreSQL does not raise stays suspended after the upgrade.

Also if a view with such a plan is replaced although no row has failed. Needs TERMFLOW_SECOND_RELEASE.
"""
from operator_support import *

# Each view has its query and its expected rows.
VIEWS = {
    "last_timestamp": ("SELECT id FROM permits WHERE valid_until > now() - INTERVAL '30 days'", [(1,)]),
    "expired_overflow": ("SELECT id FROM trips WHERE ended_at > now() - INTERVAL '1 month' AND abs(miles * miles) > 20", [(1,)]),
    "unmatched_overflow": ("SELECT square FROM trucks LEFT JOIN (SELECT id, miles * miles AS square FROM trips) s USING (id)", [(10000,)]),
    "filtered_outer_row": ("SELECT total FROM (SELECT hours, (SELECT sum(t.id * 10 / hours) FROM trucks t) AS total FROM trips) s WHERE hours > 0", [(5,)]),
    "untaken_branch": ("SELECT CASE WHEN hours > 0 THEN (SELECT sum(t.id * 10 / hours) FROM trucks t) ELSE 0 END AS total FROM trips", [(0,), (5,)]),
    "unused_default": ("SELECT lag(id, 1, miles / hours) OVER (ORDER BY id) FROM trips", [(1,), (50,)]),
    "second_predicate": ("SELECT id FROM trips WHERE ended_at > now() - INTERVAL '1 hour' AND due::timestamptz > now()", [(1,)]),
    "underflow": ("SELECT variance(risk) FROM trips", [(0,)]),
    "dependent": ("SELECT count(*) FROM last_timestamp", [(1,)]),
}
KEPT_VIEWS = {
    "running": "SELECT id FROM trips WHERE ended_at > now() - INTERVAL '30 days'",
    "failing": "SELECT miles / hours AS speed FROM trips",
    "failing_in_window": "SELECT 1 / (hours - 2) AS ratio FROM trips WHERE ended_at > now() - INTERVAL '30 days'",
}


def has_bug():
    cluster = UpgradableCluster("needless_suspensions", 21520, workers=2)
    cluster.checkout = check_setup(os.environ.get("TERMFLOW_SECOND_RELEASE"), "set TERMFLOW_SECOND_RELEASE to a checkout of commit 6d0b823e")

    def list_wrong_views():
        return {name: rows for name, (_, expected) in {**VIEWS, "skipping": VIEWS["last_timestamp"]}.items()
                if (rows := cluster.try_sql(f"TABLE {name} ORDER BY 1")) != expected}

    def read_kept_oids():
        return [cluster.run_sql(f"SELECT oid FROM pg_class WHERE relname = '{name}'") for name in KEPT_VIEWS]

    with cluster:
        cluster.run_sql("CREATE TABLE trips (id int, miles int, hours int, ended_at timestamptz, due text, risk float8)")
        cluster.run_sql("CREATE TABLE permits (id int, valid_until timestamptz)")
        cluster.run_sql("CREATE TABLE trucks (id int PRIMARY KEY)")
        cluster.run_sql("INSERT INTO trucks VALUES (1)")
        for name, query in {**{name: query for name, (query, _) in VIEWS.items()}, **KEPT_VIEWS}.items():
            cluster.run_sql(f"CREATE MATERIALIZED VIEW {name} AS {query}")
        cluster.run_sql(f"CREATE MATERIALIZED VIEW skipping WITH (on_error = 'skip') AS {VIEWS['last_timestamp'][0]}")
        cluster.run_sql("INSERT INTO trips VALUES (1, 100, 2, now(), '2200-01-01', 1e-170), (2, 2000000, 0, '2000-01-01', 'n/a', 2e-170)")
        cluster.run_sql("INSERT INTO permits VALUES (1, '99999-12-31')")
        cluster.run_sql("FLUSH")
        print("wrong before the upgrade:", list(list_wrong_views()))
        kept_oids = read_kept_oids()
        cluster.upgrade()
        is_repaired = wait_until(lambda: not list_wrong_views(), 40)
        print(f"wrong: {list_wrong_views()}")
        print(cluster.run_sql("SELECT view_name, last_error FROM termflow.views WHERE state <> 'RUNNING'"))
        return not is_repaired or read_kept_oids() != kept_oids


run_main(has_bug)
