"""Exits 1 if a view of 6d0b823e with on_error = 'skip' and removed input is refused while it is right, or serves wrong rows.

Needs TERMFLOW_SECOND_RELEASE.
"""
from operator_support import *

# Each view has its query, and its rows while no row fails.
VIEWS = {
    "quotients": ("SELECT count(DISTINCT 100 / hours) AS speeds, count(DISTINCT miles) FROM trips", [(1, 1)]),
    "branches": ("SELECT CASE WHEN hours > 0 THEN (SELECT sum(id * 10 / hours) FROM trucks) ELSE 0 END AS total FROM trips", [(5,)]),
    "squares": ("SELECT count(DISTINCT miles * miles) AS squares, count(DISTINCT hours) FROM trips", [(1, 1)]),
    "dependent": ("TABLE squares", [(1, 1)]),
}


def has_bug():
    cluster = UpgradableCluster("skipping_defects", 21530, workers=1)
    cluster.checkout = check_setup(os.environ.get("TERMFLOW_SECOND_RELEASE"), "set TERMFLOW_SECOND_RELEASE to a checkout of commit 6d0b823e")
    checks = []

    def check_views(**expected_by_name):
        cluster.run_sql("FLUSH")
        checks.extend((name, str(expected), cluster.try_sql(f"TABLE {name}")) for name, expected in expected_by_name.items())

    with cluster:
        cluster.run_sql("CREATE TABLE trips (miles int, hours int) WITH (retention = '1 second')")
        cluster.run_sql("CREATE TABLE trucks (id int PRIMARY KEY)")
        cluster.run_sql("INSERT INTO trucks VALUES (1)")
        for name, (query, _) in VIEWS.items():
            cluster.run_sql(f"CREATE MATERIALIZED VIEW {name} WITH (on_error = 'skip') AS {query}")
        cluster.run_sql("INSERT INTO trips VALUES (100, 2)")
        check_setup(wait_until(lambda: cluster.run_sql("TABLE trips") == [], 30), "retention removed no row")
        cluster.upgrade()
        check_views(**{name: rows for name, (_, rows) in VIEWS.items()})
        cluster.run_sql("INSERT INTO trips VALUES (70, 0)")
        check_views(quotients="ERROR 55000", branches="ERROR 55000", squares=[(2, 2)], dependent=[(2, 2)])
        with cluster.connect() as connection:
            connection.execute("SET statement_timeout = '15s'")
            try:
                with connection.cursor().copy("COPY (SUBSCRIBE squares) TO STDOUT") as subscription:
                    cluster.run_sql("INSERT INTO trips VALUES (2000000, 3)")
                    list(subscription)
            except psycopg.Error as error:
                checks.append(("subscription", "55000", error.sqlstate))
        check_views(squares="ERROR 55000", dependent="ERROR 55000")
    for name, expected, actual in checks:
        print(f"{name}: {expected=} {actual=}")
    return not all(str(actual).startswith(expected) for _, expected, actual in checks)


run_main(has_bug)
