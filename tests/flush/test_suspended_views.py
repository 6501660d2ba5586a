"""After FLUSH, a read that lacks a write never passes without a warning or an error."""

import psycopg
import pytest


def collect_warnings(connection):
    warnings = []
    connection.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
    return warnings


@pytest.fixture
def suspended_views(connection):
    connection.execute("CREATE TABLE rates (id int PRIMARY KEY, divisor int); INSERT INTO rates VALUES (1, 1)")
    connection.execute("CREATE MATERIALIZED VIEW ratios AS SELECT count(100 / divisor) FROM rates")
    connection.execute("CREATE MATERIALIZED VIEW doubled AS SELECT 2 * count AS count FROM ratios")
    connection.execute("CREATE MATERIALIZED VIEW rate_count AS SELECT count(*) FROM rates")
    connection.execute("INSERT INTO rates VALUES (2, 0), (3, 2)")


def test_flush_names_the_views_that_it_skips(connection, suspended_views):
    warnings = collect_warnings(connection)
    connection.execute("FLUSH")
    assert [warning.split('"')[1] for warning in warnings] == ["ratios", "doubled"]
    warnings.clear()
    connection.execute("UPDATE rates SET divisor = 1")
    connection.execute("FLUSH")
    assert warnings == []


def test_setting_fails_the_reads_of_suspended_views(connection, suspended_views):
    connection.execute("FLUSH")
    assert connection.execute("TABLE ratios").fetchall() == [(1,)]
    connection.execute("SET termflow.fail_suspended_reads = on")
    for view in ("ratios", "doubled"):
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="division by zero"):
            connection.execute(f"TABLE {view}")
    assert connection.execute("TABLE rate_count").fetchall() == [(3,)]


def test_read_waits_for_a_skipped_view_that_has_resumed(connection):
    connection.execute("CREATE TABLE events (id int)")
    connection.execute("CREATE MATERIALIZED VIEW ids WITH (state_limit = '1MB') AS SELECT DISTINCT id FROM events")
    connection.execute("INSERT INTO events SELECT generate_series(1, 500000)")
    connection.execute("FLUSH")
    assert connection.execute("SELECT state FROM termflow.views").fetchall() == [("SUSPENDED",)]
    connection.execute("ALTER MATERIALIZED VIEW ids RESET (state_limit)")
    connection.execute("ALTER MATERIALIZED VIEW ids RESET")
    warnings = collect_warnings(connection)
    assert (connection.execute("SELECT count(*) FROM ids").fetchall(), warnings) == ([(500_000,)], [])


def test_other_connection_is_warned_until_a_skipped_view_has_caught_up(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.run_sql("CREATE TABLE events (id int)")
    cluster.run_sql("CREATE MATERIALIZED VIEW ids WITH (state_limit = '1MB') AS SELECT DISTINCT id FROM events")
    cluster.run_sql("INSERT INTO events SELECT generate_series(1, 500000)")
    cluster.run_sql("FLUSH")
    cluster.run_sql("CALL termflow.hold_channels('ids', 1000)")
    cluster.run_sql("ALTER MATERIALIZED VIEW ids RESET (state_limit)")
    cluster.run_sql("ALTER MATERIALIZED VIEW ids RESET")
    with cluster.connect() as reader:
        warnings = collect_warnings(reader)
        assert reader.execute("SELECT count(*) FROM ids").fetchall() != [(500_000,)]
        assert ["still lacks a write" in warning for warning in warnings] == [True]
        cluster.run_sql("CALL termflow.release_channels('ids')")
        cluster.run_sql("FLUSH", 120)
        assert (reader.execute("SELECT count(*) FROM ids").fetchall(), len(warnings)) == ([(500_000,)], 1)
