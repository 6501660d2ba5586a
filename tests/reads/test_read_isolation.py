"""Checks that canceled reads leave no work on the workers."""

import time

import psycopg
import pytest

from harness import wait_until

ROW_COUNT = 200_000
# The workers evaluate this condition, which takes milliseconds for each row.
SLOW_QUERY = "SELECT * FROM vehicles WHERE md5(repeat(vehicle_id::text, 20000)) = '{}'"


@pytest.fixture
def vehicle_cluster(start_cluster):
    cluster = start_cluster(workers=3)
    cluster.run_sql("CREATE TABLE events (vehicle_id bigint)")
    cluster.run_sql(f"INSERT INTO events SELECT generate_series(1, {ROW_COUNT})")
    cluster.run_sql(
        "CREATE MATERIALIZED VIEW vehicles WITH (parallelism = 1) AS"
        " SELECT vehicle_id, count(*) FROM events GROUP BY vehicle_id"
    )
    return cluster


def get_worker_cpu_millis(cluster):
    return dict(cluster.run_sql("SELECT node_id, cpu_ms FROM termflow.node_usage WHERE role = 'worker'"))


def measure_cpu_millis(cluster, action):
    """Returns the CPU time that each worker uses during action."""
    before = get_worker_cpu_millis(cluster)
    action()
    return {node_id: millis - before[node_id] for node_id, millis in get_worker_cpu_millis(cluster).items()}


def test_canceled_reads_stop_on_workers(vehicle_cluster):
    for index in range(20):
        with pytest.raises(psycopg.errors.QueryCanceled):
            vehicle_cluster.run_sql(SLOW_QUERY.format(index), timeout_seconds=0.3)

    def are_workers_idle():
        return sum(measure_cpu_millis(vehicle_cluster, lambda: time.sleep(2)).values()) < 200

    assert wait_until(are_workers_idle, 60), "the workers still run the canceled scans"
