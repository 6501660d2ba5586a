"""A Kafka sink stops if a partition loses delivered records, and continues if the broker only restarts."""

import contextlib
import os
from collections.abc import Callable
from pathlib import Path

import pytest

from clients_support import KafkaBroker
from sinks.topics import Sink, TopicReader, create_sink, create_upsert, create_view, run_epochs
from support.servers import LocalCluster

# A batch of a segment begins with its offset, and then has the length of its remainder.
LENGTH_START, LENGTH_END = 8, 12


def remove_last_batches(broker: KafkaBroker, sink: Sink, partition: int, batch_count: int) -> None:
    """A transaction of one record has two batches: the record, and the commit marker."""
    segment = Path(broker.directory, "data", f"{sink.name}-{partition}", f"{0:020}.log")
    content, starts = segment.read_bytes(), [0]
    while starts[-1] < len(content):
        length = int.from_bytes(content[starts[-1] + LENGTH_START : starts[-1] + LENGTH_END])
        starts.append(starts[-1] + LENGTH_END + length)
    os.truncate(segment, starts[-1 - batch_count])


@pytest.mark.parametrize("is_cluster_stopped", [False, True])
def test_only_a_loss_stops_the_sink(
    start_cluster: Callable[..., LocalCluster], start_kafka: Callable[[], KafkaBroker], is_cluster_stopped: bool
) -> None:
    cluster, broker = start_cluster(workers=1), start_kafka()
    create_view(cluster)
    with contextlib.closing(TopicReader(broker)) as reader:
        sinks = [create_sink(cluster, broker, reader, "key = 'id', partitions = 1") for _ in range(5)]
        intact, expired, truncated, overwritten, uncommitted = sinks
        divided = create_sink(cluster, broker, reader, "key = 'id', partitions = 2")
        for row_id in range(1, 7):
            run_epochs(cluster, f"INSERT INTO t VALUES ({row_id}, 0)")
            for sink in [*sinks, divided]:
                sink.wait_for_delivery()
        expected = [create_upsert(row_id, 0) for row_id in range(1, 8)]
        for sink in sinks:
            sink.check_pairs(expected[:-1])
        assert any(record.partition == 1 for record in divided.read_records(lambda records: len(records) == 6))
        broker.run_command("configure", expired.name, "cleanup.policy", "delete")
        end_offset = reader.read_records(expired.name)[-1].offset + 1

        if is_cluster_stopped:
            cluster.run_command("stop")
        broker.kill_broker()
        losses = [(truncated, 0, 2), (overwritten, 0, 2), (uncommitted, 0, 1), (divided, 1, 2)]
        for sink, partition, batch_count in losses:
            remove_last_batches(broker, sink, partition, batch_count)
        broker.start_broker()
        broker.send_records(overwritten.name, [("key", "value")] * 10)
        broker.run_command("trim", expired.name, 0, end_offset)
        if is_cluster_stopped:
            cluster.restart()
        run_epochs(cluster, "INSERT INTO t VALUES (7, 0)")

        intact.check_pairs(expected)
        expired.check_pairs(expected[-1:])
        for sink, problem in [
            (truncated, "partition 0 .* has lost the record"),
            (overwritten, "partition 0 .* has lost the record"),
            (uncommitted, "partition 0 .* has lost the commit"),
            (divided, "partition 1 .* has lost the record"),
        ]:
            sink.wait_for_status(f"state = 'STOPPED' AND last_error ~ '{problem}'")
        assert reader.read_pairs(truncated.name) == expected[:-2]
