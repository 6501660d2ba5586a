"""A sink whose epochs have left the workers' memory catches up at the cost of their changes."""

import contextlib
from collections import Counter
from collections.abc import Callable
from typing import Any

import pytest

from history_support import NodeCluster
from sinks.http_receiver import HttpReceiver
from sinks.topics import SinkStatus, run_epochs

ROW_COUNT = 1_000_000
WRITE_COUNT = 400
QUERIES = {
    "totals": "SELECT id, sum(amount) AS total FROM t GROUP BY id",
    "largest": "SELECT id, amount FROM t ORDER BY amount DESC, id LIMIT 3",
    "joined": "SELECT a.amount, count(*), max(b.id::text) FROM recent a JOIN recent b ON a.id = b.id + 1 GROUP BY 1",
}


@pytest.mark.memory(6)
@pytest.mark.cpu_load(4)
def test_epochs_before_a_reset_are_replayed(start_network_cluster: Callable[..., NodeCluster]) -> None:
    cluster = start_network_cluster(worker_count=3, log_count=1, coordinator_count=1)
    cluster.run_sql("CREATE TABLE t (id int, amount int) WITH (partitions = 1)")
    cluster.run_sql("CREATE VIEW recent AS SELECT * FROM t WHERE amount > 0")
    cluster.run_sql(f"INSERT INTO t SELECT generate_series(1, {ROW_COUNT}), 0", 120)
    with contextlib.ExitStack() as stack:
        receivers = {name: stack.enter_context(contextlib.closing(HttpReceiver())) for name in QUERIES}
        rows: dict[str, Counter[tuple[Any, ...]]] = {}
        for name, query in QUERIES.items():
            cluster.run_sql(f"CREATE MATERIALIZED VIEW {name} WITH (parallelism = 2) AS {query}", 120)
            options = f"connector = 'http', url = '{receivers[name].url}', snapshot = false"
            cluster.run_sql(f"CREATE SINK {name} FROM {name} WITH ({options})")
            rows[name] = Counter(cluster.run_sql(f"SELECT * FROM {name} LIMIT 3"))
        rows["totals"] = Counter((index, 0) for index in range(1, WRITE_COUNT + 1))

        cluster.drop_packets(cluster.list_nodes("frontend"), cluster.list_nodes("worker"))
        for index in range(1, WRITE_COUNT + 1):
            run_epochs(cluster, f"INSERT INTO t VALUES ({index}, {index})")
            if index == WRITE_COUNT // 2:
                cluster.run_sql("ALTER MATERIALIZED VIEW totals RESET")
        cluster.kill_nodes(*cluster.list_nodes("worker"))
        for worker in cluster.list_nodes("worker")[1:]:
            cluster.start_node(worker)
        cluster.heal_network()

        for name, receiver in receivers.items():
            SinkStatus(cluster, name).wait_for_delivery()
            epochs = receiver.list_epochs()
            assert len(epochs) >= WRITE_COUNT - 1
            for changes in epochs:
                for weight, *row in changes:
                    rows[name][tuple(row)] += weight
                    assert rows[name][tuple(row)] >= 0
            expected = cluster.run_sql(f"SELECT * FROM {name}" + " WHERE total > 0" * (name == "totals"))
            assert +rows[name] == Counter(expected)
