"""After an upgrade, a view whose stored plan can be wrong has exact rows, or its reads fail with 55000."""

from harness import wait_until

ROLLUP = "SELECT n AS x, n AS y, count(*) FROM {} GROUP BY x, ROLLUP (y)"
WINDOW = "events WHERE t > now() - interval '{}'"
UNREADABLE_VIEWS = {
    "two_names": ROLLUP.format("events"),
    "constant": "SELECT 1 + 1 AS x, 1 + 1 AS y, count(*) FROM events GROUP BY ROLLUP (x)",
    "window_key": "SELECT 1 AS x, count(*) OVER (PARTITION BY 1) FROM events GROUP BY ROLLUP (x)",
    "unsigned": "SELECT (-n)::oid::text FROM events",
    "roots": "SELECT cbrt(n) FROM events",
    "long_window": ROLLUP.format(WINDOW.format("1 hour")),
    "deadlines": ROLLUP.format("events WHERE t > now()"),
}
UNCHANGED_VIEWS = {
    "subtotals": "SELECT 'all' AS label, n, count(*) FROM events GROUP BY ROLLUP (label, n)",
    "stable_key": "SELECT coalesce(concat('a'), 'total'), count(*) FROM events GROUP BY ROLLUP (concat('a'))",
    "same_sets": "SELECT n AS x, n AS y, sum(n ^ 3) FROM events GROUP BY ROLLUP ((x, y))",
    "parsed": "SELECT s::jsonb AS a, s::interval AS b, to_date(s, 'YYYYMM') FROM events",
}


def is_refused(cluster, name):
    return str(cluster.try_sql(f"TABLE {name}")).startswith("ERROR 55000")


def describe_views(cluster, names):
    return {
        name: (
            cluster.run_sql(f"SELECT oid FROM pg_class WHERE relname = '{name}'"),
            sorted(cluster.run_sql(f"TABLE {name}"), key=str),
        )
        for name in names
    }


def test_views_of_the_third_release(start_cluster, third_release):
    cluster = start_cluster(workers=1, release=third_release)
    cluster.run_sql("CREATE TABLE events (n int, s text, t timestamptz) WITH (retention = '1 second')")
    cluster.run_sql("CREATE TABLE items (n int PRIMARY KEY, s text)")
    views = {
        **UNREADABLE_VIEWS,
        **UNCHANGED_VIEWS,
        "replaced": ROLLUP.format("items"),
        "days": "SELECT count(to_date(s, 'YYYYMMDD')) FROM items",
    }
    for name, query in views.items():
        cluster.run_sql(f"CREATE MATERIALIZED VIEW {name} AS {query}")
    cluster.run_sql("INSERT INTO items VALUES (1, '20240301'), (2, '20243')")
    cluster.run_sql("INSERT INTO events VALUES (1, '202403', now())")
    assert wait_until(lambda: cluster.run_sql("TABLE events") == [], 60)
    unchanged_views = describe_views(cluster, UNCHANGED_VIEWS)
    accepted_view = describe_views(cluster, ["two_names"])
    cluster.restart()

    assert [name for name in UNREADABLE_VIEWS if not is_refused(cluster, name)] == []
    expected = [(1, 1, 1), (1, None, 1), (2, 2, 1), (2, None, 1)]
    assert wait_until(lambda: cluster.run_sql("SELECT * FROM replaced ORDER BY 1, 2") == expected, 120)
    assert describe_views(cluster, UNCHANGED_VIEWS) == unchanged_views

    # The stored plan retracts the invalid row that it has accepted.
    cluster.run_sql("DELETE FROM items WHERE n = 2; FLUSH")
    assert cluster.run_sql("TABLE days") == [(1,)]

    cluster.run_sql("ALTER MATERIALIZED VIEW two_names SET (allow_defective_plan = true)")
    cluster.run_sql("ALTER MATERIALIZED VIEW two_names SET (state_limit = '1 GB')")
    cluster.restart()
    assert wait_until(lambda: describe_views(cluster, ["two_names"]) == accepted_view, 60)
    cluster.run_sql("ALTER MATERIALIZED VIEW two_names RESET (allow_defective_plan)")
    assert is_refused(cluster, "two_names")


def test_window_is_not_rebuilt_without_a_removed_row(start_cluster, third_release):
    cluster = start_cluster(workers=1, release=third_release)
    cluster.run_sql("CREATE TABLE events (n int, t timestamptz) WITH (retention = '1 second')")
    query = ROLLUP.format("events WHERE t > now() - interval '1 hour'")
    cluster.run_sql(f"CREATE MATERIALIZED VIEW recent AS {query}")
    cluster.run_sql("INSERT INTO events VALUES (1, now() + interval '1 day')")
    assert wait_until(lambda: cluster.run_sql("TABLE events") == [], 60)
    cluster.run_sql("ALTER TABLE events SET (retention = '2 hours')")
    cluster.run_sql("INSERT INTO events VALUES (2, now())")
    cluster.restart()

    assert is_refused(cluster, "recent")
    cluster.run_sql(f"CREATE OR REPLACE MATERIALIZED VIEW recent WITH (allow_removed_rows = true) AS {query}")
    assert cluster.run_sql("SELECT * FROM recent ORDER BY 2") == [(2, 2, 1), (2, None, 1)]


def test_offset_of_the_second_release_is_refused_if_rows_depend_on_it(start_cluster, second_release):
    cluster = start_cluster(workers=1, release=second_release)
    cluster.run_sql("CREATE TABLE events (t timestamptz)")
    views = {
        "days": "SELECT t::date FROM events",
        "later": "SELECT count(*) FROM events WHERE t > '2024-01-01 12:00'",
        "instants": "SELECT max(t + interval '1 day') FROM events WHERE t > '2000-01-01 00:00Z'",
    }
    with cluster.connect() as connection:
        connection.execute("SET TIME ZONE INTERVAL '+03:00'")
        for name, query in views.items():
            connection.execute(f"CREATE MATERIALIZED VIEW {name} AS {query}")
    cluster.run_sql("INSERT INTO events VALUES ('2024-01-01 22:00Z')")
    cluster.run_sql("FLUSH")
    old_views = describe_views(cluster, ["instants"])
    cluster.restart()

    assert is_refused(cluster, "days")
    assert is_refused(cluster, "later")
    assert describe_views(cluster, old_views) == old_views
    with cluster.connect() as connection:
        connection.execute("SET TIME ZONE INTERVAL '+03:00'")
        connection.execute(f"CREATE OR REPLACE MATERIALIZED VIEW days AS {views['days']}")
    assert cluster.run_sql("SELECT t::text FROM days") == [("2024-01-02",)]


def test_view_on_views_of_the_second_release_is_computed_again_or_refused(start_cluster, second_release):
    cluster = start_cluster(workers=1, release=second_release)
    cluster.run_sql("CREATE TABLE events (n int) WITH (retention = '1 second')")
    cluster.run_sql("CREATE TABLE alarms (n int) WITH (retention = '1 second')")
    cluster.run_sql("CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM events")
    cluster.run_sql("CREATE MATERIALIZED VIEW doubled AS SELECT 2 * sum AS n FROM total")
    cluster.run_sql("CREATE MATERIALIZED VIEW joined AS SELECT n FROM alarms JOIN total ON n = sum")
    for table in ("events", "alarms"):
        cluster.run_sql(f"INSERT INTO {table} VALUES (3)")
    assert wait_until(lambda: cluster.run_sql("TABLE events UNION TABLE alarms") == [], 60)
    before = describe_views(cluster, ["doubled"])["doubled"]
    cluster.restart()

    assert wait_until(lambda: cluster.run_sql("TABLE doubled") == [(6,)], 120)
    assert describe_views(cluster, ["doubled"])["doubled"] != before
    assert is_refused(cluster, "joined")
    cluster.run_sql("ALTER MATERIALIZED VIEW joined SET (allow_defective_plan = true)")
    assert cluster.run_sql("TABLE joined") == [(3,)]
