"""The records of an aborted transaction stay invisible, also if their partition loses the abort marker."""

import contextlib
import random
from collections.abc import Callable
from pathlib import Path

import pytest

from clients_support import KafkaBroker
from harness import wait_until
from sinks.test_lost_records import remove_last_batches
from sinks.topics import TIMEOUT_SECONDS, TopicReader, create_sink, run_epochs
from support.servers import LocalCluster

MAX_MESSAGE_BYTES = 1_000_000


@pytest.mark.parametrize("is_marker_lost", [False, True])
def test_aborted_records_are_not_delivered_twice(
    start_cluster: Callable[..., LocalCluster], start_kafka: Callable[[], KafkaBroker], is_marker_lost: bool
) -> None:
    cluster, broker = start_cluster(workers=1), start_kafka()
    cluster.run_sql("CREATE TABLE t (id int, note text)")
    cluster.run_sql("CREATE MATERIALIZED VIEW v AS TABLE t")
    with contextlib.closing(TopicReader(broker)) as reader:
        sink = create_sink(cluster, broker, reader, "envelope = 'append', partitions = 1")
        run_epochs(cluster, "INSERT INTO t VALUES (0, '')")
        sink.wait_for_delivery()

        # The topic accepts the small records and refuses the large one, so the sink aborts their transaction.
        broker.run_command("configure", sink.name, "max.message.bytes", MAX_MESSAGE_BYTES)
        note = random.Random(0).randbytes(2 * MAX_MESSAGE_BYTES).hex()
        run_epochs(cluster, f"INSERT INTO t VALUES (1, ''), (2, '{note}'), (3, '')")
        sink.wait_for_stop()
        broker.run_command("configure", sink.name, "max.message.bytes", 10 * MAX_MESSAGE_BYTES)
        index = Path(broker.directory, "data", f"{sink.name}-0", f"{0:020}.txnindex")
        if not wait_until(lambda: index.exists() and index.stat().st_size > 0, TIMEOUT_SECONDS):
            pytest.fail("the partition has no aborted transaction")

        broker.kill_broker()
        if is_marker_lost:
            remove_last_batches(broker, sink, partition=0, batch_count=1)
        broker.start_broker()
        sink.run_sql(f"ALTER SINK {sink.name} RESUME")
        sink.wait_for_status("state = 'RUNNING' AND lag_ms = 0 OR state = 'STOPPED' AND last_error LIKE '%lost%'")
        if sink.get_status("state") == ("RUNNING",):
            records = sink.read_records(lambda records: len(records) >= 4)
            assert sorted(record.parse_value()["id"] for record in records) == [0, 1, 2, 3]
        else:
            assert is_marker_lost
