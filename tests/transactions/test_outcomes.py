"""A statement outside a block reports success only with its guarantees, and any error but 40003 only without effect."""

import contextlib
import signal
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import wait_until

INCREMENT = "INSERT INTO counters SELECT id, total + 1 FROM {} ON CONFLICT (id) DO UPDATE SET total = excluded.total"


@pytest.fixture
def repeatable_client(connection):
    connection.execute("CREATE TABLE counters (id int PRIMARY KEY, total int); INSERT INTO counters VALUES (1, 0)")
    connection.execute("CREATE MATERIALIZED VIEW copied AS TABLE counters; CREATE TABLE imports (id int, total int)")
    connection.execute("SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL REPEATABLE READ")
    return connection


@pytest.mark.parametrize(
    "script",
    [
        INCREMENT.format("counters"),
        INCREMENT.format("copied"),
        "INSERT INTO imports TABLE counters; DELETE FROM counters",
    ],
)
def test_repeatable_read_refuses_a_change_of_rows_that_it_has_read(repeatable_client, script):
    with pytest.raises(psycopg.errors.ActiveSqlTransaction, match="READ COMMITTED"):
        repeatable_client.execute(script)
    repeatable_client.execute(f"TABLE counters; UPDATE counters SET total = total + 1; {INCREMENT.format('imports')}")
    assert repeatable_client.execute("TABLE counters UNION ALL TABLE imports").fetchall() == [(1, 1)]


def test_repeatable_read_refuses_an_update_after_a_result_of_its_pipeline(repeatable_client):
    with pytest.raises(psycopg.errors.ActiveSqlTransaction), repeatable_client.pipeline():
        (total,) = repeatable_client.execute("SELECT total FROM counters").fetchone()
        repeatable_client.execute("UPDATE counters SET total = %s", [total + 1])


@contextlib.contextmanager
def pause_node(cluster, node_id):
    cluster.signal_node(node_id, signal.SIGSTOP)
    try:
        yield
    finally:
        cluster.signal_node(node_id, signal.SIGCONT)


def wait_for_statement(cluster, connection):
    query = f"SELECT 1 FROM pg_stat_activity WHERE pid = {connection.info.backend_pid} AND state = 'active'"
    assert wait_until(lambda: cluster.run_sql(query), 60, 0.02)


def get_sqlstate(future):
    error = future.exception(timeout=120)
    return error and error.sqlstate


def test_interrupted_statements_report_what_they_have_applied(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.run_sql("CREATE TABLE t (id int); CREATE MATERIALIZED VIEW v WITH (parallelism = 1) AS TABLE t")
    with ThreadPoolExecutor() as executor, cluster.connect() as writer, cluster.connect() as replacer:
        writer.execute("INSERT INTO t VALUES (%s)", [0])
        with pause_node(cluster, "log-0"):
            pid = writer.info.backend_pid
            write = executor.submit(writer.execute, "INSERT INTO t VALUES (%s)", [1])
            wait_for_statement(cluster, writer)
            cluster.run_sql(f"SELECT pg_terminate_backend({pid})")
        is_acknowledged = get_sqlstate(write) is None
        assert cluster.run_sql("SELECT count(*) FROM t WHERE id = 1") == [(int(is_acknowledged),)]

        with pause_node(cluster, "worker-0"):
            statement = "CREATE OR REPLACE MATERIALIZED VIEW v WITH (freshness = '1 hour', parallelism = 2) AS TABLE t"
            replacement = executor.submit(replacer.execute, statement)
            assert wait_until(lambda: cluster.run_sql("SELECT freshness_ms FROM termflow.views") == [(3600_000,)], 60)
            replacer.cancel_safe()
        assert get_sqlstate(replacement) in (None, "40003")


@pytest.mark.open_bug("PROMISE-710")
def test_error_after_a_procedure_changes_nothing(connection):
    connection.execute("CREATE TABLE t (id int); CREATE MATERIALIZED VIEW v AS TABLE t")
    with pytest.raises(psycopg.Error) as failure:
        connection.execute("INSERT INTO t VALUES (1); CALL termflow.release_channels('v'); SELECT 1 / 0")
    assert (failure.value.sqlstate, connection.execute("TABLE t").fetchall()) == ("22012", [])
