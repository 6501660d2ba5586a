"""The staleness of a view on a view, with a freshness of 1 s, while their common worker is frozen."""

import signal
import time

import pytest

QUERY = "SELECT id, count(*) FROM t GROUP BY id"


@pytest.mark.timing
@pytest.mark.on_request("its limit of 1 s needs idle cores")
@pytest.mark.parametrize("source", ["counts", "t"])
def test_frozen_worker_stays_within_the_freshness(start_cluster, source):
    cluster = start_cluster(workers=3)
    connection = cluster.connect()
    connection.execute("CREATE TABLE t (id int)")
    connection.execute(f"CREATE MATERIALIZED VIEW counts WITH (freshness = '1 s') AS {QUERY}")
    connection.execute(f"CREATE MATERIALIZED VIEW other WITH (freshness = '1 s') AS {QUERY}")
    query = QUERY.replace("FROM t", f"FROM {source}")
    connection.execute(f"CREATE MATERIALIZED VIEW v WITH (freshness = '1 s') AS {query}")

    def measure_staleness(duration_seconds):
        end_seconds, samples = time.monotonic() + duration_seconds, []
        while time.monotonic() < end_seconds:
            connection.execute("INSERT INTO t SELECT generate_series(1, 100)")
            samples += connection.execute("SELECT staleness_ms FROM termflow.views WHERE view_name = 'v'").fetchone()
            time.sleep(0.02)
        return max(samples)

    measure_staleness(8)
    (member_id,) = connection.execute(
        "SELECT node_id FROM termflow.tasks WHERE view_name = 'v'"
        " INTERSECT SELECT node_id FROM termflow.tasks WHERE view_name = 'counts'"
    ).fetchone()
    cluster.signal_node(member_id, signal.SIGSTOP)
    staleness_ms = measure_staleness(4)
    cluster.signal_node(member_id, signal.SIGCONT)
    assert staleness_ms <= 1000
