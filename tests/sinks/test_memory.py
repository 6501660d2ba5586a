"""Wide rows, blocked targets and many subscribers end no frontend, and delay no other sink."""

import contextlib
import threading
from collections.abc import Callable

import psycopg
import pytest

from harness import wait_until
from sinks.http_receiver import HttpReceiver
from sinks.test_postgres import create_sink, read_target
from sinks.topics import TIMEOUT_SECONDS, SinkStatus, create_view, run_epochs
from support.servers import LocalCluster

StartCluster = Callable[..., LocalCluster]


def create_http_sink(cluster: LocalCluster, name: str, view: str, receiver: HttpReceiver) -> SinkStatus:
    cluster.run_sql(f"CREATE SINK {name} FROM {view} WITH (connector = 'http', url = '{receiver.url}')")
    return SinkStatus(cluster, name)


@pytest.mark.memory(6)
def test_row_above_the_memory_waits_for_a_larger_frontend(
    start_cluster: StartCluster, postgres: psycopg.Connection
) -> None:
    cluster = start_cluster(workers=1, heap_options={"FRONTEND": "-Xmx512m"})
    create_view(cluster, "SELECT id, amount, repeat('a', id) AS a, repeat('b', id) AS b, repeat('c', id) AS c FROM t")
    postgres.execute("CREATE TABLE target (id int PRIMARY KEY, amount int, a text, b text, c text)")
    sink = create_sink(cluster, postgres)
    table = "(SELECT length(c), amount FROM target) AS rows"
    run_epochs(cluster, "INSERT INTO t VALUES (10500000, 0)", "UPDATE t SET amount = 1")
    assert read_target(sink, postgres, table) == [(10_500_000, 1)]
    run_epochs(cluster, "DELETE FROM t", "INSERT INTO t VALUES (16000000, 0)", "UPDATE t SET amount = 1")
    sink.wait_for_status("state = 'FAILING' AND last_error LIKE '%the change of one row%raise its --memory'")
    cluster.environment["TERMFLOW_FRONTEND_JAVA_OPTIONS"] = "-Xmx1g"
    cluster.restart()
    assert read_target(sink, postgres, table) == [(16_000_000, 1)]


def test_blocked_targets_delay_no_other_sink(start_cluster: StartCluster, postgres: psycopg.Connection) -> None:
    cluster = start_cluster(workers=1, heap_options={"FRONTEND": "-Xmx300m"})
    create_view(cluster, "SELECT id, amount, repeat('x', id) AS note FROM t")
    cluster.run_sql("CREATE MATERIALIZED VIEW totals AS SELECT sum(amount) FROM t")
    cluster.run_sql("CREATE TABLE events (id int); CREATE MATERIALIZED VIEW alerts AS TABLE events")
    run_epochs(cluster, "INSERT INTO t VALUES (9000000, 0)")
    postgres.execute("CREATE TABLE target (id int PRIMARY KEY, amount int, note text)")
    is_answering = threading.Event()
    with contextlib.closing(HttpReceiver()) as silent, contextlib.closing(HttpReceiver()) as healthy:
        silent.server.socket.listen(512)
        blocked = [create_http_sink(cluster, f"hook_{index}", "totals", silent) for index in range(180)]
        blocked.append(create_sink(cluster, postgres))
        pager = create_http_sink(cluster, "pager", "alerts", healthy)
        query = "SELECT bool_and(state = 'RUNNING' AND delivered_epoch > 0) FROM termflow.sinks"
        assert wait_until(lambda: cluster.run_sql(query) == [(True,)], TIMEOUT_SECONDS)
        silent.choose_status = lambda: 200 * is_answering.wait()
        try:
            with postgres.transaction():
                postgres.execute("LOCK target IN SHARE MODE")
                run_epochs(cluster, "UPDATE t SET amount = 1")
                query = "SELECT count(*) FROM termflow.sinks WHERE last_error LIKE '%has not answered%'"
                assert wait_until(lambda: cluster.run_sql(query) == [(len(blocked),)], TIMEOUT_SECONDS)
                cluster.run_sql("INSERT INTO events VALUES (7)")
                pager.wait_for_delivery()
                assert healthy.list_epochs() == [[], [(1, 7)]]
        finally:
            is_answering.set()


def test_many_subscribers_resume_from_stored_changes(start_cluster: StartCluster) -> None:
    cluster = start_cluster(workers=1, heap_options={"FRONTEND": "-Xmx200m"})
    create_view(cluster, "SELECT id, amount, repeat(md5(id::text), 10000) AS note FROM t")
    run_epochs(cluster, "INSERT INTO t SELECT generate_series(1, 2), 0")
    cluster.run_sql("ALTER MATERIALIZED VIEW v SET (retain_changes = '1 hour')")
    (start_epoch,), *_ = cluster.run_sql("SELECT epoch FROM termflow.get_epoch('v')")
    run_epochs(cluster, "UPDATE t SET amount = 1")
    # Without a subscriber, an epoch leaves the history about a second after it is stored.
    time_query = "SELECT extract(epoch FROM epoch_time) FROM termflow.get_epoch('v')"
    end_seconds = cluster.run_sql(time_query)[0][0] + 5
    assert wait_until(lambda: cluster.run_sql(time_query)[0][0] >= end_seconds, TIMEOUT_SECONDS)
    statement = f"COPY (SUBSCRIBE (SELECT amount FROM v WHERE id = 1) FROM EPOCH {start_epoch}) TO STDOUT"
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(contextlib.closing(cluster.connect())).pgconn for _ in range(500)]
        for connection in connections:
            connection.send_query(statement.encode())
        for connection in connections:
            connection.nonblocking = 0
            assert connection.get_result().status == psycopg.pq.ExecStatus.COPY_OUT
            while bytes(connection.get_copy_data(0)[1]).split()[1:] != [b"1", b"1"]:
                pass
