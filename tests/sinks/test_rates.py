"""Measures how far sinks lag at a rate of changes. docs/sinks.md has the results."""

import contextlib
import os
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from sinks.http_receiver import HttpReceiver
from sinks.topics import SinkStatus
from support.servers import LocalCluster

ROW_COUNT = 1_000_000
WRITES_PER_SECOND = 20
WARM_UP_SECONDS = 15
MEASURED_SECONDS = 30


def write_events(cluster: LocalCluster, rate: int) -> None:
    """Each event changes another row of the view, in a scattered order."""
    batch_size = rate // WRITES_PER_SECOND
    start_time = time.monotonic()
    with cluster.connect() as connection:
        for index in range((WARM_UP_SECONDS + MEASURED_SECONDS) * WRITES_PER_SECOND):
            time.sleep(max(0, start_time + index / WRITES_PER_SECOND - time.monotonic()))
            connection.execute(
                "INSERT INTO events SELECT (n * 7919) %% %s FROM generate_series(%s::bigint, %s::bigint) AS n",
                [ROW_COUNT, index * batch_size, (index + 1) * batch_size - 1],
            )
    print(f"{rate} changes/s were written in {time.monotonic() - start_time:.1f} s")


@pytest.mark.on_request("a benchmark")
@pytest.mark.cores(8)
@pytest.mark.timing
@pytest.mark.parametrize("connector", ["postgres", "http"])
def test_measure_lag(start_cluster: Callable[..., LocalCluster], postgres: psycopg.Connection, connector: str) -> None:
    cluster = start_cluster(workers=4)
    cluster.run_sql("CREATE TABLE events (id int)")
    cluster.run_sql("CREATE MATERIALIZED VIEW v AS SELECT id, count(*) AS event_count FROM events GROUP BY id")
    cluster.run_sql(f"INSERT INTO events SELECT generate_series(0, {ROW_COUNT - 1}); FLUSH", 120)
    postgres.execute("ALTER SYSTEM SET fsync = on")
    postgres.execute("SELECT pg_reload_conf()")
    postgres.execute("CREATE TABLE target (id int PRIMARY KEY, event_count bigint) WITH (fillfactor = 80)")
    with contextlib.closing(HttpReceiver()) as receiver, ThreadPoolExecutor() as executor:
        url = f"postgresql://termflow@127.0.0.1:{postgres.info.port}/termflow"
        options = {
            "postgres": f"url = '{url}', table = target, key = id",
            "http": f"url = '{receiver.url}'",
        }[connector]
        sink = SinkStatus(cluster, "s")
        start_time = time.monotonic()
        sink.run_sql(f"CREATE SINK s FROM v WITH (connector = '{connector}', {options})")
        sink.wait_for_delivery()
        print(f"the snapshot took {time.monotonic() - start_time:.1f} s")
        writer = executor.submit(write_events, cluster, int(os.environ.get("RATE", "100000")))
        time.sleep(WARM_UP_SECONDS)
        lags = []
        while not writer.done():
            lags.append(sink.get_status("lag_ms")[0])
            time.sleep(0.03)
        writer.result()
        print(f"lag_ms: p50 {statistics.median(lags)}, p99 {statistics.quantiles(lags, n=100)[-1]:.0f}")
        sink.wait_for_delivery()
        query = "SELECT count(*), sum(event_count), sum(event_count * id) FROM {}"
        if connector == "postgres":
            totals = postgres.execute(query.format("target").encode()).fetchall()[0]
        else:
            changes = [change for epoch in receiver.list_epochs() for change in epoch]
            totals = tuple(map(sum, zip(*((w, w * n, w * n * key) for w, key, n in changes), strict=True)))
        assert [totals] == cluster.run_sql(query.format("v"), 120)
