"""A backup or restore is complete, or it fails."""

import subprocess
from pathlib import Path

import psycopg
import pytest

from harness import wait_until
from kafka.tables import create_table, format_ids, wait_for_rows

LAUNCHER = "bin/termflow"

SWAPPED_QUERIES = [
    "SELECT gross - net AS tax FROM {table}",
    "SELECT gross, net FROM {table}",
    "SELECT gross FROM {table} WHERE net > 50",
    "SELECT id FROM {table} WHERE gross > net",
    "SELECT id FROM {table} WHERE gross > 110 AND net > 50",
    "SELECT gross, sum(net) FROM {table} GROUP BY gross",
    "SELECT max(gross) + min(net) AS total FROM {table}",
    "SELECT id FROM {table} ORDER BY gross, net LIMIT 1",
    "SELECT id, sum(gross) OVER (ORDER BY net) FROM {table}",
    "SELECT a.id FROM {table} a JOIN {table} b ON a.gross = b.id WHERE a.net < 900",
    "SELECT CASE WHEN id = 1 THEN gross ELSE net END AS price FROM {table}",
]


def run_command(cluster, *arguments, directory=None):
    launcher = (Path(cluster.checkout) / LAUNCHER).resolve()
    command = [launcher, *arguments, "--frontend", f"127.0.0.1:{cluster.port}"]
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True, timeout=300, check=False)
    return result.returncode, result.stdout + result.stderr


@pytest.mark.parametrize("target", ["gs://bucket/monday", "file:///backups", "operator@storage:/backups"])
def test_url_is_refused(cluster, tmp_path, target):
    for command in ("backup", "restore"):
        status, output = run_command(cluster, command, target, directory=tmp_path)
        assert status != 0
        assert f"{target} is a URL" in output
    assert list(tmp_path.iterdir()) == []


def test_rebuild_without_removed_rows_needs_an_option(cluster, connection, kafka, create_topic, tmp_path):
    topic = create_topic()
    kafka.send_records(topic, format_ids([1000]))
    create_table(cluster, kafka, topic)
    definition = "MATERIALIZED VIEW {} AS SELECT sum(id) FROM (TABLE events UNION ALL TABLE t) AS ids"
    connection.execute("CREATE TABLE events (id int)")
    connection.execute("CREATE " + definition.format("old_total"))
    connection.execute("INSERT INTO events VALUES (100)")
    connection.execute("ALTER TABLE events SET (retention = '1 millisecond')")
    wait_for_rows(cluster, "TABLE events", [])
    connection.execute("ALTER TABLE events RESET (retention)")
    connection.execute("INSERT INTO events VALUES (1)")
    connection.execute("CREATE " + definition.format("new_total"))
    wait_for_rows(cluster, "TABLE old_total", [(1101,)])

    status, output = run_command(cluster, "backup", tmp_path, "--skip-kafka-rows")
    assert status != 0
    assert "table events, views [old_total]" in output
    status, output = run_command(cluster, "backup", tmp_path, "--skip-kafka-rows", "--rebuild-from-retained-rows")
    assert (status, "Warning: retention has removed" in output) == (0, True), output
    connection.execute("DROP TABLE events, t CASCADE")
    status, output = run_command(cluster, "restore", tmp_path)
    assert (status, "Warning: retention has removed" in output) == (0, True), output
    wait_for_rows(cluster, "TABLE old_total UNION ALL TABLE new_total", [(1001,), (1001,)])


def test_restore_publishes_its_relations_at_the_end(cluster, connection, tmp_path):
    connection.execute("CREATE TABLE events (id int) WITH (retention = '1 day')")
    connection.execute("INSERT INTO events SELECT generate_series(1, 1000)")
    connection.execute("CREATE VIEW small_events AS SELECT id FROM events WHERE id <= 10")
    connection.execute("CREATE MATERIALIZED VIEW totals AS SELECT sum(id) FROM small_events")
    batch = "SET termflow.write_id = 'loader:1'; INSERT INTO events VALUES (2000); INSERT INTO audit VALUES (1)"
    connection.execute("CREATE TABLE audit (id int)")
    connection.execute(batch)
    assert run_command(cluster, "backup", tmp_path)[0] == 0
    connection.execute("DROP TABLE events, audit CASCADE")

    lines = [line.split() for line in (tmp_path / "manifest").read_text().splitlines()]
    data, version = b"".join((tmp_path / line[1]).read_bytes() for line in lines if line[0] == "object"), lines[0][1]
    with cluster.connect() as loader, loader.cursor().copy(f"CALL termflow.restore({version})") as copy:
        copy.write(data[:-1])
        loader.pgconn.flush()
        assert wait_until(lambda: connection.execute("SELECT 1 FROM termflow.views").fetchall(), 120)
        for statement in ("TABLE events", "TABLE small_events", "TABLE totals", "INSERT INTO events VALUES (0)"):
            with pytest.raises(psycopg.errors.UndefinedTable):
                connection.execute(statement)
        copy.write(data[-1:])

    connection.execute(batch)
    counts = connection.execute("SELECT (SELECT count(*) FROM events), (SELECT count(*) FROM audit), sum FROM totals")
    assert counts.fetchall() == [(1001, 1, 55)]
    assert connection.execute("SELECT view_name FROM termflow.views").fetchall() == [("totals",)]


def test_views_with_swapped_columns_need_an_option(start_cluster, second_release, tmp_path):
    cluster = start_cluster(workers=1, release=second_release)
    cluster.run_sql("CREATE TABLE intact (id int, gross int, net int)")
    cluster.run_sql("INSERT INTO intact VALUES (1, 120, 100), (2, 60, 130), (120, 90, 40)")
    for index, query in enumerate(SWAPPED_QUERIES):
        table = f"prices_{index}"
        cluster.run_sql(f"CREATE MATERIALIZED VIEW intact_{index} AS {query.format(table='intact')}")
        cluster.run_sql(f"CREATE TABLE {table} (id int, gross int, net int)")
        with cluster.connect() as connection, connection.transaction():
            connection.execute(f"CREATE MATERIALIZED VIEW swapped_{index} AS {query.format(table=table)}")
            for old_name, new_name in (("gross", "total"), ("net", "gross"), ("total", "net")):
                cluster.run_sql(f"ALTER TABLE {table} RENAME {old_name} TO {new_name}")
    intact_views = [f"intact_{index}" for index in range(len(SWAPPED_QUERIES))]
    expected = {view: sorted(cluster.run_sql(f"TABLE {view}")) for view in intact_views}
    cluster.restart()

    status, output = run_command(cluster, "backup", tmp_path)
    assert status != 0
    assert [query for index, query in enumerate(SWAPPED_QUERIES) if f"view swapped_{index}:" not in output] == []
    assert "view intact" not in output
    assert list(tmp_path.iterdir()) == []
    assert run_command(cluster, "backup", tmp_path, "--omit-invalid-views")[0] == 0

    cluster.drop_all_objects()
    status, output = run_command(cluster, "restore", tmp_path)
    assert status != 0
    assert "--omit-invalid-views" in output
    assert cluster.run_sql("SELECT tablename FROM pg_tables WHERE schemaname = 'public'") == []
    assert run_command(cluster, "restore", tmp_path, "--omit-invalid-views")[0] == 0
    views = [name for (name,) in cluster.run_sql("SELECT view_name FROM termflow.views")]
    assert {view: sorted(cluster.run_sql(f"TABLE {view}")) for view in views} == expected


@pytest.mark.parametrize("change", ["DROP SCHEMA public", "ALTER SCHEMA public RENAME TO shared"])
def test_restore_omits_a_removed_public_schema(cluster, connection, tmp_path, change):
    connection.execute(f"CREATE SCHEMA freight; CREATE TABLE freight.events (id int); {change}")
    query = "SELECT nspname, nspacl::text FROM pg_namespace ORDER BY 1"
    expected = connection.execute(query).fetchall()
    assert run_command(cluster, "backup", tmp_path)[0] == 0
    cluster.drop_all_objects()
    assert run_command(cluster, "restore", tmp_path)[0] == 0
    assert connection.execute(query).fetchall() == expected
