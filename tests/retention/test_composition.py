"""Views are joined and replaced under retention exactly if the removed rows cannot affect them."""

import psycopg
import pytest

from backup.freight import TIMEOUT_SECONDS, run_command, wait_for_removal
from harness import wait_until

TEMPLATES = pytest.mark.parametrize("template", ["{}", "BEGIN; {}; COMMIT"], ids=["statement", "block"])
REFUSED = psycopg.errors.ObjectNotInPrerequisiteState
HOUR = "at > now() - interval '1 hour'"
BOARD = "SELECT truck, top, n FROM speeds JOIN counts USING (truck)"

# For each query, the greatest age of a row that still affects it, and an age that is provably beyond that.
WINDOWS = [
    (f"SELECT count(*) FROM pings WHERE {HOUR}", "50 min", "61 min"),
    ("SELECT count(*) FROM pings WHERE now() - at < '1 hour'", "50 min", "61 min"),
    ("SELECT count(*) FROM pings WHERE at BETWEEN now() - interval '1 hour' AND now()", "50 min", "61 min"),
    ("SELECT count(*) FROM pings WHERE at + 2 * interval '30 min' >= now() AND truck > 0", "50 min", "61 min"),
    ("SELECT count(*) FROM pings WHERE at > now() - interval '1 month'", "27 days", "32 days"),
    ("SELECT count(*) FROM pings WHERE at::date >= current_date - 2", "47 hours", "4 days"),
    ("SELECT count(*) FROM pings WHERE day >= current_date - 2", "47 hours", "4 days"),
    ("SELECT count(*) FROM pings WHERE local_at > localtimestamp - interval '1 hour'", "50 min", "3 hours"),
    ("SELECT count(*) FROM pings WHERE at >= date_trunc('day', now()) - interval '1 day'", "22 hours", "3 days"),
    (
        "SELECT * FROM (SELECT date_trunc('minute', at) AS at, count(*) FROM pings GROUP BY 1) minutes WHERE " + HOUR,
        "50 min",
        "61 min",
    ),
    (
        """SELECT start, count(*) FROM pings,
           generate_series(date_bin('10 s', at, '2000-01-01') - interval '20 s', at, interval '10 s') AS start
           WHERE start > now() - interval '1 hour' GROUP BY 1""",
        "50 min",
        "61 min",
    ),
    (
        f"SELECT id, count(at) FROM trucks LEFT JOIN pings ON id = truck AND {HOUR} GROUP BY id",
        "50 min",
        "61 min",
    ),
    (f"SELECT id FROM trucks WHERE NOT EXISTS (SELECT FROM pings WHERE id = truck AND {HOUR})", "50 min", "61 min"),
    (
        f"SELECT * FROM (SELECT at FROM pings UNION ALL SELECT at + '1 h' FROM pings) u WHERE {HOUR}",
        "110 min",
        "121 min",
    ),
]

# Rows of any age affect these.
UNBOUNDED_QUERIES = [
    "SELECT count(*) FROM pings WHERE at < now() - interval '1 hour'",
    f"SELECT count(*) FROM pings WHERE {HOUR} OR truck = 1",
    f"SELECT truck, count(*) FILTER (WHERE {HOUR}) FROM pings GROUP BY truck",
    f"SELECT * FROM (SELECT at, row_number() OVER (ORDER BY at) FROM pings) numbered WHERE {HOUR}",
    f"SELECT * FROM (SELECT min(at) AS at FROM pings) earliest WHERE {HOUR}",
    f"SELECT * FROM (SELECT at FROM pings ORDER BY at LIMIT 1) earliest WHERE {HOUR}",
    f"SELECT * FROM (SELECT DISTINCT ON (truck) at FROM pings ORDER BY truck, at) earliest WHERE {HOUR}",
    f"SELECT at, id FROM pings LEFT JOIN trucks ON id = truck AND {HOUR}",
    f"SELECT count(*), (SELECT count(*) FROM pings) AS total FROM pings WHERE {HOUR}",
]


def create_tables(connection):
    connection.execute("CREATE TABLE pings (step int, truck int, at timestamptz, local_at timestamp, day date)")
    connection.execute("CREATE TABLE trucks (id int PRIMARY KEY); INSERT INTO trucks VALUES (1), (2)")


def insert_ping(connection, step, age, table="pings"):
    time = f"(now() - interval '{age}')"
    connection.execute(f"INSERT INTO {table} VALUES ({step}, 1, {time}, {time}::timestamp, {time}::date)")


def remove_rows(connection, *tables):
    for table in tables:
        connection.execute(f"ALTER TABLE {table} SET (retention = '1 millisecond')")
    for table in tables:
        wait_for_removal(connection, 1000, table)
        connection.execute(f"ALTER TABLE {table} RESET (retention)")


def create_inputs(connection, age, condition=HOUR):
    """The view speeds has read a row of that age, and counts has not."""
    create_tables(connection)
    connection.execute(
        f"CREATE MATERIALIZED VIEW speeds AS SELECT truck, max(step) AS top FROM pings WHERE {condition} GROUP BY 1"
    )
    insert_ping(connection, 100, age)
    remove_rows(connection, "pings")
    connection.execute(
        f"CREATE MATERIALIZED VIEW counts AS SELECT truck, count(*) AS n FROM pings WHERE {HOUR} GROUP BY 1"
    )
    insert_ping(connection, 1, "0 s")
    connection.execute("FLUSH")


@pytest.mark.parametrize("zone", ["UTC", "Pacific/Auckland"])
def test_replacement_succeeds_exactly_for_rows_beyond_the_window(connection, zone):
    connection.execute(f"SET TIME ZONE '{zone}'")
    create_tables(connection)
    cases = [(query, age, is_expired) for query, *ages in WINDOWS for is_expired, age in enumerate(ages)]
    cases += [(query, "10 years", False) for query in UNBOUNDED_QUERIES]
    tables = {age: f"pings_{index}" for index, age in enumerate(sorted({age for _, age, _ in cases}))}
    for age, table in tables.items():
        connection.execute(f"CREATE TABLE {table} (step int, truck int, at timestamptz, local_at timestamp, day date)")
        insert_ping(connection, 1, age, table)
        connection.execute(f"INSERT INTO {table} (step) VALUES (2)")
    for index, (_, age, _) in enumerate(cases):
        connection.execute(
            f"CREATE MATERIALIZED VIEW v_{index} WITH (parallelism = 1) AS SELECT count(step) FROM {tables[age]}"
        )
    remove_rows(connection, *tables.values())

    wrong_cases = []
    for index, (query, age, is_expired) in enumerate(cases):
        try:
            connection.execute(
                f"CREATE OR REPLACE MATERIALIZED VIEW v_{index} AS {query.replace('pings', tables[age])}"
            )
            is_replaced = True
        except REFUSED:
            is_replaced = False
        if is_replaced != is_expired:
            wrong_cases.append((query, age))
        connection.execute(f"DROP MATERIALIZED VIEW v_{index}")
    assert wrong_cases == []


@TEMPLATES
def test_windows_are_joined_and_replaced(cluster, connection, template, tmp_path):
    create_inputs(connection, "2 hours")
    connection.execute(template.format(f"CREATE MATERIALIZED VIEW board AS {BOARD}"))
    connection.execute("CREATE MATERIALIZED VIEW report AS SELECT top, n FROM board")
    query = f"SELECT truck, max(step) + 10 AS top FROM pings WHERE {HOUR} GROUP BY 1"
    connection.execute(template.format(f"CREATE OR REPLACE MATERIALIZED VIEW speeds AS {query}"))
    insert_ping(connection, 2, "0 s")
    connection.execute("FLUSH")
    assert connection.execute("TABLE report").fetchall() == [(12, 2)]


def test_total_is_joined_with_a_newer_window_also_after_a_restore(cluster, connection, tmp_path):
    create_inputs(connection, "2 hours", "true")
    connection.execute(f"CREATE MATERIALIZED VIEW board AS {BOARD}")
    run_command(cluster.port, "backup", tmp_path)
    cluster.drop_all_objects()
    run_command(cluster.port, "restore", tmp_path)
    connection.execute(
        f"CREATE MATERIALIZED VIEW recent AS SELECT top, step FROM speeds JOIN pings USING (truck) WHERE {HOUR}"
    )
    assert connection.execute("SELECT * FROM board, recent").fetchall() == [(1, 100, 1, 100, 1)]


@TEMPLATES
def test_row_dated_in_the_future_needs_the_option(cluster, connection, template):
    create_inputs(connection, "-10 years")
    with pytest.raises(REFUSED, match="no common prefix"):
        connection.execute(template.format(f"CREATE MATERIALIZED VIEW board AS {BOARD}"))
    assert connection.execute("SELECT count(*) FROM termflow.views").fetchall() == [(2,)]
    statements = f"""CREATE MATERIALIZED VIEW board WITH (allow_removed_rows = true) AS {BOARD};
                     CREATE MATERIALIZED VIEW report AS TABLE board"""
    for statement in [statements] if "BEGIN" in template else statements.split(";"):
        connection.execute(template.format(statement))
    assert connection.execute("TABLE report").fetchall() == [(1, 100, 1)]
    ranges = connection.execute(
        "SELECT partition_id, start_offset, end_offset FROM termflow.get_prefix('report')"
    ).fetchall()
    ((partition, _, end_offset),) = [row for row in ranges if row[1] > 0]
    assert sorted(row[1:] for row in ranges if row[0] == partition) == [(0, end_offset), (1, end_offset)]

    replacement = f"VIEW speeds {{}} AS SELECT truck, min(step) AS top FROM pings WHERE {HOUR} GROUP BY 1"
    with pytest.raises(REFUSED, match="retention has removed rows"):
        connection.execute(template.format("CREATE OR REPLACE MATERIALIZED " + replacement.format("")))
    connection.execute("ROLLBACK")
    connection.execute(
        template.format("CREATE OR REPLACE MATERIALIZED " + replacement.format("WITH (allow_removed_rows)"))
    )
    assert connection.execute("TABLE report").fetchall() == [(1, 1, 1)]


def test_row_dated_in_the_future_blocks_only_the_views_that_have_read_it(connection):
    create_inputs(connection, "-10 years")
    remove_rows(connection, "pings")
    connection.execute("CREATE MATERIALIZED VIEW older AS SELECT count(*) AS total FROM pings")
    # Each second of writes has its own bound.
    (second,) = connection.execute("SELECT now()").fetchone()
    assert wait_until(
        lambda: connection.execute("SELECT now() > %s + interval '1 s'", [second]).fetchone()[0], TIMEOUT_SECONDS
    )
    for _ in range(8):
        insert_ping(connection, 3, "2 hours")
    remove_rows(connection, "pings")
    connection.execute(
        f"CREATE MATERIALIZED VIEW joined AS SELECT total, (SELECT count(*) FROM pings WHERE {HOUR}) FROM older"
    )
    assert connection.execute("TABLE joined").fetchall() == [(8, 0)]


def test_joins_that_are_exact_from_different_starts_need_the_option(connection):
    create_inputs(connection, "2 hours", "true")
    connection.execute(f"CREATE MATERIALIZED VIEW from_start AS {BOARD}")
    connection.execute("CREATE MATERIALIZED VIEW new_total AS SELECT max(step) AS top FROM pings")
    connection.execute("CREATE MATERIALIZED VIEW copy AS TABLE from_start")
    connection.execute("CREATE MATERIALIZED VIEW diamond AS SELECT a.top FROM from_start a, copy b")
    accepted = "WITH (allow_removed_rows) AS SELECT new_total.top FROM new_total, speeds"
    connection.execute(f"CREATE MATERIALIZED VIEW from_later {accepted}")
    with pytest.raises(REFUSED, match="no common prefix"):
        connection.execute("CREATE MATERIALIZED VIEW joined AS SELECT a.top - b.top FROM from_start a, from_later b")


def test_nothing_is_known_about_the_rows_of_an_earlier_release(start_cluster, third_release):
    cluster = start_cluster(workers=1, release=third_release)
    with cluster.connect() as connection:
        create_tables(connection)
        connection.execute(f"CREATE MATERIALIZED VIEW recent AS SELECT count(*) FROM pings WHERE {HOUR}")
        insert_ping(connection, 1, "-1 year")
    cluster.restart()
    with cluster.connect() as connection:
        remove_rows(connection, "pings")
        replacement = f"CREATE OR REPLACE MATERIALIZED VIEW recent AS SELECT count({{}}) FROM pings WHERE {HOUR}"
        connection.execute(replacement.format("*"))
        with pytest.raises(REFUSED, match="retention has removed rows"):
            connection.execute(replacement.format("truck"))
        assert connection.execute("TABLE recent").fetchall() == [(1,)]


def test_default_of_an_added_column_counts_for_removed_rows(connection):
    create_inputs(connection, "2 hours")
    connection.execute("ALTER TABLE pings ADD seen_at timestamptz DEFAULT now(), ADD left_at timestamptz")
    replacement = (
        "CREATE OR REPLACE MATERIALIZED VIEW speeds AS SELECT count(*) FROM pings WHERE {} > now() - interval '1 hour'"
    )
    with pytest.raises(REFUSED):
        connection.execute(replacement.format("seen_at"))
    connection.execute(replacement.format("left_at"))


def test_two_suspended_inputs_are_replaced_in_one_block(connection):
    query = "VIEW {0} AS SELECT {1}(km / {2}) AS {0} FROM trips"
    connection.execute("CREATE TABLE trips (km int, hours int); INSERT INTO trips VALUES (100, 2)")
    for name, function in (("total", "sum"), ("top", "max")):
        connection.execute("CREATE MATERIALIZED " + query.format(name, function, "hours"))
    connection.execute("CREATE MATERIALIZED VIEW speeds AS SELECT * FROM total, top")
    connection.execute("INSERT INTO trips VALUES (5, 0), (10, 1); FLUSH")
    with connection.transaction():
        for name, function in (("total", "sum"), ("top", "max")):
            connection.execute("CREATE OR REPLACE MATERIALIZED " + query.format(name, function, "nullif(hours, 0)"))
    assert connection.execute("TABLE speeds").fetchall() == [(60, 50)]


def test_unchanged_definition_accepts_the_ranges_of_an_upgraded_view(start_cluster, second_release):
    cluster = start_cluster(workers=1, release=second_release)
    with cluster.connect() as connection:
        create_tables(connection)
        connection.execute("CREATE MATERIALIZED VIEW older AS SELECT count(*) AS total FROM pings")
        connection.execute("INSERT INTO pings (step) VALUES (1)")
        remove_rows(connection, "pings")
        connection.execute("CREATE MATERIALIZED VIEW newer AS SELECT count(*) FROM pings")
        connection.execute("CREATE MATERIALIZED VIEW joined AS SELECT * FROM older, newer")
    cluster.restart()
    statement = "CREATE OR REPLACE MATERIALIZED VIEW joined {} AS SELECT * FROM older, newer"
    for refused in ("TABLE joined", statement.format("")):
        with pytest.raises(REFUSED, match="no common prefix"):
            cluster.run_sql(refused)
    cluster.run_sql(statement.format("WITH (allow_removed_rows = true)"))
    assert cluster.run_sql("TABLE joined") == [(1, 0)]
