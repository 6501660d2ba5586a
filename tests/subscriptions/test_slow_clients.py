"""Subscribers that stop reading delay no other, and cannot fill the frontend's memory."""

import contextlib
from collections.abc import Callable

import psycopg

from harness import wait_until
from subscriptions.clients import CopySubscriber, EventSubscriber, connect_http, flush_view, read_metric, read_rows
from support.servers import LocalCluster

# An epoch has 12 MB, more than a socket's buffers, and all epochs together exceed the heap of 240 MiB.
ROW_COUNT = 3000
ROUND_COUNT = 24


def test_stopped_subscribers_lose_their_memory_and_resume(
    start_cluster: Callable[..., LocalCluster], exit_stack: contextlib.ExitStack
) -> None:
    cluster = start_cluster(heap_options={"FRONTEND": "-Xmx240m"})
    connection = exit_stack.enter_context(cluster.connect())
    connection.execute("CREATE TABLE t (id int PRIMARY KEY, version int)")
    connection.execute("INSERT INTO t SELECT generate_series(1, %s), 0", [ROW_COUNT])
    connection.execute(
        "CREATE MATERIALIZED VIEW v AS SELECT id, version, id || repeat('x', 2000) || version AS note FROM t"
    )

    def subscribe(target: str) -> CopySubscriber:
        return exit_stack.enter_context(contextlib.closing(CopySubscriber(cluster.connect(), target)))

    query = "SELECT id, version FROM v WHERE id <= 10"
    fast = subscribe(f"({query})")
    stopped = []
    for _ in range(ROUND_COUNT):
        start_epoch = flush_view(connection)
        stopped.append((start_epoch, subscribe(f"v FROM EPOCH {start_epoch}")))
        events = EventSubscriber(connect_http(cluster), query="TABLE v", from_epoch=start_epoch)
        exit_stack.callback(events.close)
        connection.execute("UPDATE t SET version = version + 1")
        fast.read_until(flush_view(connection))
        assert fast.rows == read_rows(connection, query)
    assert wait_until(lambda: read_metric(cluster, "frontend_disconnected_subscribers_total") > 0, 60)

    start_epoch, subscriber = stopped[-2]
    last_epoch = flush_view(connection)
    try:
        subscriber.read_until(last_epoch)
    except psycopg.OperationalError:
        resumed = subscribe(f"v FROM EPOCH {subscriber.epoch or start_epoch}")
        resumed.rows, subscriber = subscriber.rows, resumed
        subscriber.read_until(last_epoch)
    versions = sorted((row[1], count) for row, count in subscriber.rows.items() if count)
    assert versions == [(str(ROUND_COUNT - 2), -1)] * ROW_COUNT + [(str(ROUND_COUNT), 1)] * ROW_COUNT
    assert cluster.list_exited_nodes() == []
