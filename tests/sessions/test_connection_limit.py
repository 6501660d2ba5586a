"""A frontend's memory decides how many connections it takes."""

import concurrent.futures
import contextlib
import os
import resource
from collections.abc import Callable

import psycopg
import pytest

from harness import wait_until
from support.servers import LocalCluster

ADMINISTRATOR_CONNECTION_COUNT = 3
BUSY_CONNECTION_COUNT = 24
JOIN_COUNT = 48
MIN_REFUSED_JOIN_COUNT = 16


def test_full_frontend_serves_all_and_admits_an_operator(
    start_cluster: Callable[..., LocalCluster], exit_stack: contextlib.ExitStack
) -> None:
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    cluster = start_cluster(workers=1, heap_options={"FRONTEND": "-Xmx200m"})
    operator = exit_stack.enter_context(cluster.connect())
    operator.execute("CREATE TABLE t (id int); INSERT INTO t VALUES (7)")
    operator.execute("CREATE MATERIALIZED VIEW v AS TABLE t; CREATE USER ann; GRANT SELECT ON v TO ann")
    limit = int(operator.execute("SHOW max_connections").fetchall()[0][0])
    assert 2000 < limit < 4000
    clients = [
        exit_stack.enter_context(contextlib.closing(cluster.connect_as("ann")))
        for _ in range(limit - ADMINISTRATOR_CONNECTION_COUNT - 1)
    ]
    with pytest.raises(psycopg.OperationalError, match="too many clients"):
        cluster.connect_as("ann")
    assert all(client.execute("TABLE v").fetchall() == [(7,)] for client in clients)
    assert len(os.listdir(f"/proc/{cluster.find_pid('frontend-0')}/task")) < 500
    assert cluster.run_sql("SELECT count(DISTINCT pid) FROM pg_stat_activity WHERE usename = 'ann'") == [
        (len(clients),)
    ]

    # More statements compute than there are carrier threads, and a later one still runs.
    # The query keeps no state, because the connections leave too little memory for that many joins.
    endless_query = "SELECT count(*) FROM generate_series(1, 1000000000000) a WHERE a % 7 = 8"
    busy_rows = "FROM pg_stat_activity WHERE usename = 'ann' AND state = 'active'"
    with concurrent.futures.ThreadPoolExecutor(BUSY_CONNECTION_COUNT) as pool:
        queries = [pool.submit(client.execute, endless_query) for client in clients[-BUSY_CONNECTION_COUNT:]]
        try:
            assert wait_until(
                lambda: cluster.run_sql(f"SELECT count(*) {busy_rows}") == [(BUSY_CONNECTION_COUNT,)], 120
            )
        finally:
            operator.execute(f"SELECT pg_cancel_backend(pid) {busy_rows}")
        failures = [query.exception() for query in queries]
        assert [repr(failure) for failure in failures if not isinstance(failure, psycopg.errors.QueryCanceled)] == []

    # The state of these joins exceeds what the connections leave of the budget, which must refuse some of them.
    join = "SELECT count(*) FROM generate_series(1, 10000) a, generate_series(1, 10000) b WHERE md5(a || '' || b) = ''"
    with concurrent.futures.ThreadPoolExecutor(JOIN_COUNT) as pool:
        queries = [pool.submit(client.execute, join) for client in clients[-JOIN_COUNT:]]

        def cancel_joins() -> bool:
            operator.execute(f"SELECT pg_cancel_backend(pid) {busy_rows}")
            return all(query.done() for query in queries)

        try:
            assert wait_until(lambda: sum(query.done() for query in queries) >= MIN_REFUSED_JOIN_COUNT, 120)
        finally:
            assert wait_until(cancel_joins, 120)
    failures = [query.exception() for query in queries]
    refusals = [failure for failure in failures if not isinstance(failure, psycopg.errors.QueryCanceled)]
    assert all(isinstance(refusal, psycopg.errors.OutOfMemory) for refusal in refusals), refusals
    assert [refusal for refusal in refusals if "Java heap space" in str(refusal)] == []
    assert all(client.execute("TABLE v").fetchall() == [(7,)] for client in clients[-JOIN_COUNT:])
