"""An operator finds and ends the sessions of any frontend, within PostgreSQL's rules."""

import concurrent.futures
import contextlib
import socket
import struct
from collections.abc import Callable
from typing import Any

import psycopg
import pytest

from harness import wait_until
from subscriptions.clients import CopySubscriber, read_metric
from support.servers import LocalCluster

CANCEL_REQUEST_CODE = 80877102
ENDLESS_QUERY = (
    "SELECT count(*) FROM generate_series(1, 50000) a, generate_series(1, 50000) b WHERE md5(a || '' || b) = ''"
)


def read_activity(connection: psycopg.Connection, columns: str, pid: int) -> list[tuple[Any, ...]]:
    return connection.execute(f"SELECT {columns} FROM pg_stat_activity WHERE pid = %s", [pid]).fetchall()


def wait_until_active(connection: psycopg.Connection, pid: int) -> None:
    assert wait_until(lambda: read_activity(connection, "state, query", pid) == [("active", ENDLESS_QUERY)], 60)


def test_statement_is_found_and_ended_from_another_frontend(start_cluster: Callable[..., LocalCluster]) -> None:
    cluster = start_cluster(workers=1, frontends=2)
    with (
        concurrent.futures.ThreadPoolExecutor() as pool,
        cluster.connect(0) as operator,
        contextlib.closing(cluster.connect(1)) as client,
    ):
        pid = client.info.backend_pid
        assert client.execute("SELECT pg_backend_pid()").fetchall() == [(pid,)]
        client.execute("SET application_name = 'board'")
        assert read_activity(operator, "usename, application_name, state, client_addr, xact_start, node_id", pid) == [
            ("termflow", "board", "idle", "127.0.0.1", None, "frontend-1")
        ]
        client.execute("BEGIN")
        assert read_activity(operator, "state, xact_start <= state_change", pid) == [("idle in transaction", True)]

        query = pool.submit(client.execute, ENDLESS_QUERY)
        wait_until_active(operator, pid)
        assert operator.execute("SELECT pg_cancel_backend(%s)", [pid]).fetchall() == [(True,)]
        assert isinstance(query.exception(60), psycopg.errors.QueryCanceled)
        assert read_activity(operator, "state", pid) == [("idle in transaction (aborted)",)]
        client.execute("ROLLBACK")

        query = pool.submit(client.execute, ENDLESS_QUERY)
        wait_until_active(operator, pid)
        assert read_activity(operator, "pg_terminate_backend(pid)", pid) == [(True,)]
        assert isinstance(query.exception(60), psycopg.errors.AdminShutdown)
        assert wait_until(lambda: read_activity(operator, "1", pid) == [], 60)
        assert operator.execute("SELECT pg_cancel_backend(%s), pg_cancel_backend(NULL)", [pid]).fetchall() == [
            (False, None)
        ]
        check_cancel_request_is_forwarded(cluster, operator)

        with contextlib.closing(cluster.connect(1)):
            cluster.kill_nodes("frontend-1")
            assert operator.execute("SELECT node_id FROM pg_stat_activity").fetchall() == [("frontend-0",)]


def check_cancel_request_is_forwarded(cluster: LocalCluster, operator: psycopg.Connection) -> None:
    with socket.create_connection(("127.0.0.1", cluster.port + 1), 60) as client, client.makefile("rb") as reader:
        startup, query = b"user\0termflow\0\0", ENDLESS_QUERY.encode() + b"\0"
        client.sendall(struct.pack("!ii", 8 + len(startup), 3 << 16) + startup)
        client.sendall(b"Q" + struct.pack("!i", 4 + len(query)) + query)

        def read_message(expected_type: bytes) -> bytes:
            while True:
                message_type, length = struct.unpack("!ci", reader.read(5))
                body = reader.read(length - 4)
                if message_type == expected_type:
                    return body

        pid, secret_key = struct.unpack("!ii", read_message(b"K"))
        for key in (secret_key ^ 1, secret_key):
            wait_until_active(operator, pid)
            with socket.create_connection(("127.0.0.1", cluster.port), 60) as request:
                request.sendall(struct.pack("!iiii", 16, CANCEL_REQUEST_CODE, pid, key))
                assert request.recv(1) == b""
        assert b"C57014" in read_message(b"E")


def list_permissions(connect: Callable[[str], psycopg.Connection], prefix: str) -> list[object]:
    """Returns what each of several roles can see of, and do to, the sessions of the others."""
    names = ["plain", "member", "other", "monitor", "stats", "signaler", "reader", "super"]
    options = {
        "member": f"IN ROLE {prefix}plain",
        "monitor": "IN ROLE pg_monitor",
        "stats": "IN ROLE pg_read_all_stats",
        "signaler": "IN ROLE pg_signal_backend",
        "reader": "IN ROLE pg_read_all_data",
        "super": "SUPERUSER",
    }
    outcomes: list[object] = []
    with contextlib.ExitStack() as stack:
        administrator = stack.enter_context(connect(""))
        for name in names:
            administrator.execute(f"CREATE USER {prefix}{name} {options.get(name, '')}")
            stack.callback(administrator.execute, f"DROP USER {prefix}{name}")
        for name in names:
            with connect(prefix + name) as actor:
                for target_name in ("plain", "member", "super"):
                    with contextlib.closing(connect(prefix + target_name)) as target:
                        target.execute("SELECT 'private'")
                        pid = target.info.backend_pid
                        columns = "usename, query, client_port IS NULL, query_start IS NULL, backend_type"
                        outcomes.append((name, read_activity(actor, columns, pid)))
                        for function in ("pg_cancel_backend", "pg_terminate_backend"):
                            try:
                                outcomes.append(actor.execute(f"SELECT {function}({pid})").fetchall())
                            except psycopg.errors.InsufficientPrivilege:
                                outcomes.append("denied")
    return outcomes


def test_visibility_and_signals_equal_postgresql(cluster: LocalCluster, postgres: psycopg.Connection) -> None:
    def connect_to_postgres(role: str) -> psycopg.Connection:
        return psycopg.connect(postgres.info.dsn, user=role or postgres.info.user, autocommit=True)

    expected = list_permissions(connect_to_postgres, "activity_")
    assert "denied" in expected
    assert list_permissions(lambda role: cluster.connect_as(role or "termflow"), "activity_") == expected


def test_only_the_final_rows_are_signaled(cluster: LocalCluster, connection: psycopg.Connection) -> None:
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(contextlib.closing(cluster.connect())) for _ in range(3)]
        clients.sort(key=lambda client: client.info.backend_pid)
        source = f"FROM pg_stat_activity WHERE pid IN {tuple(client.info.backend_pid for client in clients)}"
        for query in (
            f"SELECT count(pg_terminate_backend(pid)) {source}",
            f"SELECT 1 {source} AND pg_cancel_backend(pid)",
        ):
            with pytest.raises(psycopg.errors.FeatureNotSupported):
                connection.execute(query)
        assert connection.execute(f"SELECT pg_terminate_backend(pid) {source} ORDER BY pid LIMIT 1").fetchall() == [
            (True,)
        ]
        with pytest.raises(psycopg.OperationalError):
            clients[0].execute("SELECT 1")
        with pytest.raises(psycopg.errors.QueryCanceled):
            clients[1].execute("SELECT pg_cancel_backend(pg_backend_pid())")
        with pytest.raises(psycopg.errors.AdminShutdown):
            clients[2].execute("SELECT pg_terminate_backend(pg_backend_pid())")
        assert clients[1].execute("SELECT 1").fetchall() == [(1,)]


def test_termination_ends_a_blocked_subscriber_and_a_transaction(
    cluster: LocalCluster, connection: psycopg.Connection
) -> None:
    connection.execute("CREATE TABLE t (id int)")
    connection.execute("INSERT INTO t SELECT generate_series(1, 20000)")
    connection.execute("CREATE MATERIALIZED VIEW v AS TABLE t")
    with (
        contextlib.closing(CopySubscriber(cluster.connect(), "(SELECT repeat('x', 2000) || id FROM v)")) as subscriber,
        contextlib.closing(cluster.connect()) as writer,
    ):
        writer.execute("CREATE USER ann PASSWORD 'secret'")
        [(query,)] = read_activity(connection, "query", writer.info.backend_pid)
        assert query.startswith("CREATE USER ann") and "secret" not in query
        writer.execute("BEGIN; INSERT INTO t VALUES (0)")
        pids = [subscriber.connection.info.backend_pid, writer.info.backend_pid]
        assert [read_activity(connection, "pg_terminate_backend(pid)", pid) for pid in pids] == [[(True,)]] * 2
        assert wait_until(lambda: not any(read_activity(connection, "1", pid) for pid in pids), 45)
    assert connection.execute("SELECT count(*) FROM t WHERE id = 0").fetchall() == [(0,)]


def test_metrics_count_queries_errors_and_connections(cluster: LocalCluster, connection: psycopg.Connection) -> None:
    connection.execute("CREATE TABLE t (id int)")
    increments = {
        'frontend_query_duration_seconds_count{kind="read"}': 4,
        'frontend_query_duration_seconds_bucket{kind="write",le="+Inf"}': 2,
        'frontend_query_errors_total{sqlstate="22012"}': 1,
        'frontend_refused_connections_total{sqlstate="28000"}': 1,
        'frontend_connections{state="idle in transaction"}': 1,
    }
    # A scrape can be half a second old, so wait for one that has this session.
    with cluster.connect() as marker:
        with contextlib.suppress(psycopg.errors.DivisionByZero):
            marker.execute("BEGIN; SELECT 1 / 0")
        assert wait_until(
            lambda: read_metric(cluster, 'frontend_connections{state="idle in transaction (aborted)"}'), 60
        )
    expected = {sample: read_metric(cluster, sample) + increment for sample, increment in increments.items()}
    for statement in (
        "TABLE t",
        "TABLE t",
        "SELECT 1; SELECT 2",
        "INSERT INTO t VALUES (0)",
        "INSERT INTO t VALUES (1)",
    ):
        connection.execute(statement)
    with pytest.raises(psycopg.errors.DivisionByZero):
        connection.execute("SELECT 1 / id FROM t")
    with pytest.raises(psycopg.OperationalError):
        cluster.connect_as("absent")
    connection.execute("BEGIN")
    assert wait_until(lambda: {sample: read_metric(cluster, sample) for sample in expected} == expected, 60)


def test_termination_during_a_flush_reports_40003(cluster: LocalCluster, connection: psycopg.Connection) -> None:
    connection.execute("CREATE TABLE t (id int)")
    connection.execute("CREATE MATERIALIZED VIEW v WITH (parallelism = 2) AS SELECT id, count(*) FROM t GROUP BY id")
    connection.execute("CALL termflow.hold_channels('v', 100)")
    with contextlib.closing(cluster.connect()) as client, concurrent.futures.ThreadPoolExecutor() as pool:
        pid = client.info.backend_pid
        query = pool.submit(client.execute, "INSERT INTO t VALUES (1); FLUSH")
        try:
            assert wait_until(lambda: connection.execute("TABLE t").fetchall() == [(1,)], 60)
            assert read_activity(connection, "pg_terminate_backend(pid)", pid) == [(True,)]
            assert isinstance(query.exception(60), psycopg.errors.StatementCompletionUnknown)
        finally:
            connection.execute("CALL termflow.release_channels('v')")
