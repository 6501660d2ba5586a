"""Checks that canceled reads leave no work on the workers."""

import time

import psycopg
import pytest

from harness import wait_until

ROW_COUNT = 2_000_000
CANCELED_READ_COUNT = 100


def build_slow_query(index):
    """Returns a query that no cache can answer, and whose conditions the worker evaluates on every row."""
    conditions = " OR ".join(f"vehicle_id BETWEEN {-10 * term - 5} AND {-10 * term}" for term in range(1, 200))
    return f"SELECT * FROM vehicles WHERE count > {1000 + index} OR {conditions}"


def get_worker_cpu_millis(cluster):
    return cluster.run_sql("SELECT sum(cpu_ms) FROM termflow.node_usage WHERE role = 'worker'")[0][0]


def is_worker_idle(cluster):
    start_millis = get_worker_cpu_millis(cluster)
    time.sleep(1)
    return get_worker_cpu_millis(cluster) - start_millis < 100


def test_canceled_reads_stop_on_worker(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.run_sql("CREATE TABLE events (vehicle_id bigint)")
    for first_id in range(0, ROW_COUNT, 100_000):
        cluster.run_sql(f"INSERT INTO events SELECT generate_series({first_id}, {first_id + 99_999})", 120)
    cluster.run_sql("CREATE MATERIALIZED VIEW vehicles AS SELECT vehicle_id, count(*) FROM events GROUP BY 1", 120)
    for index in range(2):
        start_millis = get_worker_cpu_millis(cluster)
        assert cluster.run_sql(build_slow_query(-index - 1), 120) == []
        read_cpu_millis = get_worker_cpu_millis(cluster) - start_millis

    start_millis = get_worker_cpu_millis(cluster)
    for index in range(CANCELED_READ_COUNT):
        with pytest.raises(psycopg.errors.QueryCanceled):
            cluster.run_sql(build_slow_query(index), timeout_seconds=0.03)
    assert wait_until(lambda: is_worker_idle(cluster), 120), "the worker still runs the canceled reads"
    assert get_worker_cpu_millis(cluster) - start_millis < CANCELED_READ_COUNT * read_cpu_millis / 10
