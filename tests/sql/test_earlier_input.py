"""Values and definitions that an earlier release accepted keep their meaning after an upgrade and a restore."""

from backup.test_backup import run_command
from sql.comparison import fetch_outcome

INVALID_JSON = '"\\u00\u01341"'  # The low byte of U+0134 is the digit 4.
INSTANT = "timestamptz '2024-01-01 12:00Z'"
ROW = {
    "document": INVALID_JSON,
    "duration": "2.5 seconds 7 ms",
    "digits": "20243",
    "hex": "4 1",
    "zone": "utc+5:61",
    "hours": "5",
    "flags": "g",
    "instant": "2024-01-01 12:00 utc+5:61",
}
# Each is evaluated on the columns of the row, and on its values as constants.
CONVERSIONS = [
    "{document}::json::text",
    "{document}::jsonb",
    "{duration}::interval",
    "ARRAY[{duration}::text]::text[]::interval[]",
    "to_date({digits}, 'YYYYMMDD')",
    "to_timestamp({digits}, 'YYYYMMDD')",
    "decode({hex}, 'hex')",
    INSTANT + " AT TIME ZONE {zone}",
    "date_trunc('day', " + INSTANT + ", {zone})",
    "make_timestamptz(2024, 1, 1, 0, 0, 0, {zone})",
    "make_timestamptz(2024, 1, 1, 0, 0, 0, {hours})",
    "regexp_like('a', 'a', {flags})",
    "{instant}::timestamptz",
    "{instant}::time",
]
COLUMN_NAMES = {name: name for name in ROW}
CONSTANTS = {name: f"'{value}'" for name, value in ROW.items()}
EXPRESSIONS = [
    *(conversion.format(**values) for conversion in CONVERSIONS for values in (COLUMN_NAMES, CONSTANTS)),
    "stored_json::jsonb",
    "interval '01:00 1.5 days'",
    "rank() OVER (ORDER BY id ROWS -1 PRECEDING)",
    "(id + 0.5)::oid",
    'id::bigint::"char"',
    """(chr(201) || id)::"char\"""",
]
# A zone that is not a constant makes a stored plan defective, so that this view is replaced in the background.
VIEW_QUERIES = {
    "kept": [expression for expression in EXPRESSIONS if "zone" not in expression],
    "replaced": EXPRESSIONS,
}
RELATIONS = [
    "inputs",
    "catalog_types",
    "over_plain",
    *(f"{kind}_{name}" for kind in ("plain", "stored") for name in VIEW_QUERIES),
]


def fetch_relations(cluster):
    with cluster.connect() as connection:
        connection.execute("FLUSH")
        return {name: fetch_outcome(connection, f"TABLE {name}") for name in RELATIONS}


def test_upgrade_and_restore(start_cluster, third_release, cluster, tmp_path):
    old_cluster = start_cluster(workers=1, release=third_release)
    with old_cluster.connect() as connection:
        columns = ", ".join(f"{name} text" for name in ROW)
        connection.execute(f"CREATE TABLE inputs (id int PRIMARY KEY, stored_json json, {columns})")
        connection.execute(
            f"""CREATE TABLE catalog_types (
                  id oid PRIMARY KEY, label name, kind "char", ids oid[],
                  span interval DEFAULT {CONSTANTS["duration"]},
                  local_time timestamp DEFAULT (now() AT TIME ZONE {CONSTANTS["zone"]}))"""
        )
        for name, expressions in VIEW_QUERIES.items():
            targets = ", ".join(f"{expression} AS c{index}" for index, expression in enumerate(expressions))
            connection.execute(f"CREATE VIEW plain_{name} AS SELECT id, {targets} FROM inputs")
            connection.execute(f"CREATE MATERIALIZED VIEW stored_{name} AS SELECT id, {targets} FROM inputs")
        connection.execute("CREATE MATERIALIZED VIEW over_plain AS TABLE plain_kept")
        values = ", ".join([f"'{INVALID_JSON}'", *CONSTANTS.values()])
        connection.execute(f"INSERT INTO inputs VALUES (1, {values}), (2, {values})")
        connection.execute("INSERT INTO catalog_types VALUES (-1, repeat('n', 100), 'long', '{5000000000}')")
    expected = fetch_relations(old_cluster)
    assert [name for name, rows in expected.items() if isinstance(rows, str) or not rows] == []
    assert run_command(old_cluster, "backup", tmp_path / "before")[0] == 0

    old_cluster.restart()
    assert fetch_relations(old_cluster) == expected
    status, output = run_command(old_cluster, "backup", tmp_path / "after")
    assert status == 0, output
    check_writes(old_cluster)

    for backup in ("before", "after"):
        status, output = run_command(cluster, "restore", tmp_path / backup)
        assert (status, "suspended" in output) == (0, False), output
        assert fetch_relations(cluster) == expected
        check_writes(cluster)
        cluster.run_sql("DROP TABLE inputs, catalog_types CASCADE")


def check_writes(cluster):
    cluster.run_sql("INSERT INTO catalog_types (id) VALUES (2)")
    cluster.run_sql("DELETE FROM inputs WHERE id = 2")
    cluster.run_sql("FLUSH")
    for name in ("over_plain", "stored_kept", "stored_replaced"):
        assert cluster.run_sql(f"SELECT id FROM {name}") == [(1,)]


def test_restore_serves_no_view_with_the_opposite_offset(start_cluster, second_release, cluster, tmp_path):
    old_cluster = start_cluster(workers=1, release=second_release)
    old_cluster.run_sql("CREATE TABLE events (at timestamptz)")
    old_cluster.run_sql("INSERT INTO events VALUES ('2024-01-01 00:00Z')")
    with old_cluster.connect() as connection:
        connection.execute("SET TIME ZONE INTERVAL '+02:00'")
        for name in ("local_times", "accepted"):
            connection.execute(f"CREATE MATERIALIZED VIEW {name} AS SELECT at::timestamp::text FROM events")
        connection.execute("CREATE MATERIALIZED VIEW counts AS SELECT count(at) FROM events")
    assert run_command(old_cluster, "backup", tmp_path / "before")[0] == 0
    old_cluster.restart()
    old_cluster.run_sql("ALTER MATERIALIZED VIEW accepted SET (allow_defective_plan = true)")
    assert run_command(old_cluster, "backup", tmp_path / "after")[0] == 0

    for backup in ("before", "after"):
        status, output = run_command(cluster, "restore", tmp_path / backup)
        assert (status, "reads of view local_times fail" in output) == (0, True), output
        assert cluster.try_sql("TABLE local_times").startswith("ERROR 55000")
        assert cluster.run_sql("TABLE counts") == [(1,)]
        if backup == "before":
            cluster.run_sql("ALTER MATERIALIZED VIEW accepted SET (allow_defective_plan = true)")
        assert cluster.run_sql("TABLE accepted") == [("2023-12-31 22:00:00",)]
        cluster.run_sql("DROP TABLE events CASCADE")


def test_new_views_refuse_the_input_also_after_a_restore(cluster, connection, tmp_path):
    connection.execute(f"CREATE TABLE inputs ({', '.join(f'{name} text' for name in ROW)})")
    connection.execute(f"INSERT INTO inputs VALUES ({', '.join(CONSTANTS.values())})")
    for index, conversion in enumerate(CONVERSIONS):
        query = f"SELECT {conversion.format(**COLUMN_NAMES)} AS value FROM inputs"
        connection.execute(f"CREATE VIEW plain_{index} AS {query}")
    connection.execute(f"CREATE MATERIALIZED VIEW skipping WITH (on_error = 'skip') AS {query}")
    assert run_command(cluster, "backup", tmp_path)[0] == 0
    connection.execute("DROP TABLE inputs CASCADE")
    assert run_command(cluster, "restore", tmp_path)[0] == 0

    for index, conversion in enumerate(CONVERSIONS):
        for statement in (f"TABLE plain_{index}", f"SELECT {conversion.format(**CONSTANTS)}"):
            assert str(fetch_outcome(connection, statement)).startswith("22"), conversion
    assert connection.execute("TABLE skipping").fetchall() == []
    assert fetch_outcome(connection, "SET TIME ZONE 'utc+5:61'") == "22023"


def test_restore_of_the_third_release_serves_no_opposite_offset(
    start_cluster, second_release, third_release, cluster, tmp_path
):
    old_cluster = start_cluster(workers=1, release=second_release)
    old_cluster.run_sql("CREATE TABLE events (at timestamptz)")
    old_cluster.run_sql("INSERT INTO events VALUES ('2024-01-01 00:00Z')")
    with old_cluster.connect() as connection:
        connection.execute("SET TIME ZONE INTERVAL '+02:00'")
        connection.execute("CREATE MATERIALIZED VIEW local_times AS SELECT at::timestamp::text FROM events")
        connection.execute("CREATE MATERIALIZED VIEW counts AS SELECT count(at) FROM events")
    old_cluster.restart(third_release)
    assert run_command(old_cluster, "backup", tmp_path)[0] == 0

    status, output = run_command(cluster, "restore", tmp_path)
    assert (status, "reads of view local_times fail" in output) == (0, True), output
    assert cluster.try_sql("TABLE local_times").startswith("ERROR 55000")
    assert cluster.run_sql("TABLE counts") == [(1,)]
