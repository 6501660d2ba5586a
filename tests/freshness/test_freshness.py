"""The freshness option: its statements, and a frozen worker on real processes."""

import signal
import subprocess
import time
from pathlib import Path

import psycopg
import pytest

from harness import wait_until

COUNT_QUERY = "SELECT id, count(*) FROM events GROUP BY id"


def get_view_column(connection, column, view="counts"):
    return connection.execute(f"SELECT {column} FROM termflow.views WHERE view_name = %s", [view]).fetchone()[0]


def create_view(connection, options="", view="counts", query=COUNT_QUERY):
    connection.execute("CREATE TABLE IF NOT EXISTS events (id int)")
    connection.execute(f"CREATE MATERIALIZED VIEW {view} {options} AS {query}")


def await_long_interval(connection, view="counts"):
    assert wait_until(lambda: get_view_column(connection, "staleness_ms", view) > 2500, 40, 0.1)


def test_option_is_set_changed_and_reset_without_a_new_term(connection):
    create_view(connection, "WITH (freshness = '1 second')")
    assert get_view_column(connection, "freshness_ms") == 1000
    for text, expected_ms in (("500 ms", 500), ("1 day", 86_400_000), ("1.5 minutes", 90_000)):
        connection.execute(f"ALTER MATERIALIZED VIEW counts SET (freshness = '{text}')")
        assert get_view_column(connection, "freshness_ms") == expected_ms
    connection.execute("CREATE INDEX ON counts (id)")
    connection.execute("ALTER MATERIALIZED VIEW counts SET (state_limit = '1GB')")
    assert get_view_column(connection, "freshness_ms") == 90_000
    connection.execute("ALTER MATERIALIZED VIEW counts RESET (freshness)")
    assert get_view_column(connection, "freshness_ms") is None
    assert get_view_column(connection, "term") == 1


@pytest.mark.parametrize(
    ("text", "sqlstate"),
    [("499 ms", "22023"), ("25 hours", "22023"), ("0", "22023"), ("-1 second", "22023"), ("soon", "22007")],
)
def test_invalid_value_is_refused(connection, text, sqlstate):
    create_view(connection, "WITH (freshness = '2 seconds')")
    for statement in (
        f"CREATE MATERIALIZED VIEW other WITH (freshness = '{text}') AS {COUNT_QUERY}",
        f"ALTER MATERIALIZED VIEW counts SET (freshness = '{text}')",
    ):
        with pytest.raises(psycopg.Error, match=text) as error:
            connection.execute(statement)
        assert error.value.sqlstate == sqlstate
    assert connection.execute("SELECT view_name, freshness_ms FROM termflow.views").fetchall() == [("counts", 2000)]


def test_option_follows_its_transaction(connection):
    create_view(connection)
    with connection.transaction(force_rollback=True):
        connection.execute("ALTER MATERIALIZED VIEW counts SET (freshness = '1 second')")
    assert get_view_column(connection, "freshness_ms") is None
    with connection.transaction():
        connection.execute("ALTER MATERIALIZED VIEW counts SET (freshness = '1 second')")
        create_view(connection, "WITH (freshness = '1 minute')", "other")
    assert [get_view_column(connection, "freshness_ms", view) for view in ("counts", "other")] == [1000, 60_000]


@pytest.mark.parametrize("template", ["{}", "BEGIN; {}; CREATE TABLE IF NOT EXISTS other (id int); COMMIT"])
def test_replacement_keeps_the_option_unless_it_names_one(connection, template):
    create_view(connection, "WITH (freshness = '1 minute')")
    create_view(connection, "WITH (freshness = '2 minutes')", "total", "SELECT sum(count) FROM counts")
    for options, limit, expected_ms in (("", 10, 60_000), ("WITH (freshness = '3 s')", 20, 3000)):
        query = f"SELECT id, count(*) FROM events WHERE id < {limit} GROUP BY id"
        connection.execute(template.format(f"CREATE OR REPLACE MATERIALIZED VIEW counts {options} AS {query}"))
        assert get_view_column(connection, "freshness_ms") == expected_ms
        assert get_view_column(connection, "freshness_ms", "total") == 120_000


def test_backup_keeps_the_option(cluster, connection, tmp_path):
    def run_command(command):
        launcher = (Path(cluster.checkout) / "bin/termflow").resolve()
        subprocess.run([launcher, command, tmp_path, "--frontend", f"127.0.0.1:{cluster.port}"], check=True)

    create_view(connection, "WITH (freshness = '1 second')")
    run_command("backup")
    connection.execute("DROP TABLE events CASCADE")
    run_command("restore")
    assert get_view_column(connection, "freshness_ms") == 1000


@pytest.mark.timing
def test_waiting_statements_do_not_wait_for_a_long_interval(connection):
    create_view(connection, "WITH (freshness = '1 day')")
    create_view(connection, "WITH (freshness = '1 day')", "total", "SELECT sum(count)::int AS n FROM counts")
    await_long_interval(connection, "total")
    start_seconds = time.monotonic()
    connection.execute("INSERT INTO events VALUES (1), (2)")
    connection.execute("FLUSH")
    assert connection.execute("TABLE total").fetchall() == [(2,)]
    assert time.monotonic() - start_seconds < 2

    await_long_interval(connection)
    start_seconds = time.monotonic()
    connection.execute("ALTER MATERIALIZED VIEW counts SET (parallelism = 1)")
    assert time.monotonic() - start_seconds < 5

    await_long_interval(connection)
    connection.execute("ALTER MATERIALIZED VIEW total SET (freshness = '1 second')")
    assert wait_until(lambda: get_view_column(connection, "staleness_ms") < 500, 2, 0.05)


@pytest.mark.timing
def test_stall_moves_only_the_view_that_asks_for_it(start_cluster):
    cluster = start_cluster(workers=4)
    with cluster.connect() as connection:
        connection.autocommit = True
        create_view(connection, "WITH (freshness = '1 second', parallelism = 2)")
        create_view(connection, "WITH (parallelism = 4)", "default_counts")
        connection.execute("INSERT INTO events SELECT id % 100 FROM generate_series(1, 1000) id")
        first_epoch = get_view_column(connection, "committed_epoch")
        assert wait_until(lambda: get_view_column(connection, "committed_epoch") > first_epoch + 20, 30)
        member_id = connection.execute("SELECT node_id FROM termflow.tasks WHERE view_name = 'counts'").fetchone()[0]

        cluster.signal_node(member_id, signal.SIGSTOP)
        end_seconds = time.monotonic() + 1.3
        connection.execute("INSERT INTO events VALUES (1)")
        staleness_samples = []
        while time.monotonic() < end_seconds:
            staleness_samples.append(get_view_column(connection, "staleness_ms"))
        cluster.signal_node(member_id, signal.SIGCONT)

        assert max(staleness_samples) <= 1000
        assert connection.execute("SELECT sum(count) FROM counts").fetchall() == [(1001,)]
        connection.execute("FLUSH")
        resets = connection.execute("SELECT view_name, cause FROM termflow.resets").fetchall()
        assert resets == [("counts", f"worker {member_id} was silent for a quarter of the freshness of 1000 ms")]
        assert connection.execute("SELECT DISTINCT state FROM termflow.nodes").fetchall() == [("ALIVE",)]
