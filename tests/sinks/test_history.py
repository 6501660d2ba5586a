"""Writes continue while nodes and the broker fail. The topics must then equal the recorded writes, epoch by epoch."""

import contextlib
import itertools
import signal
from collections.abc import Callable
from typing import Any

import pytest

from clients_support import KafkaBroker
from history_support import NodeCluster
from sinks.scenario import Scenario
from sinks.topics import Record, Sink, TopicReader, create_sink, read_subscription


class KafkaScenario(Scenario):
    events: Sink
    rows: Sink

    def __init__(self, cluster: NodeCluster, broker: KafkaBroker, reader: TopicReader) -> None:
        super().__init__(cluster)
        self.broker = broker
        cluster.run_sql("ALTER MATERIALIZED VIEW v SET (retain_changes = '1 hour')")
        self.events = create_sink(cluster, broker, reader, "envelope = 'debezium', key = 'k', partitions = 1")
        self.rows = create_sink(cluster, broker, reader, "envelope = 'append', partitions = 3")
        self.first_epoch = cluster.run_sql("SELECT epoch FROM termflow.get_epoch('v')")[0][0]

    def inject_broker_faults(self) -> None:
        self.broker.kill_broker()
        self.events.wait_for_status("state = 'FAILING'")
        with self.kill_node(self.select_owner()):
            self.broker.start_broker()
            self.wait_for_progress()
        self.broker.process.send_signal(signal.SIGSTOP)
        self.events.wait_for_status("state = 'FAILING'")
        self.broker.process.send_signal(signal.SIGCONT)
        self.wait_for_progress()
        # Only the responses are lost, so a commit can take effect without its sink's knowledge.
        self.cluster.run_nft(f"add rule ip history faults tcp sport {self.broker.port} drop")
        self.events.wait_for_status("state = 'FAILING' AND lag_ms > 12000")
        self.cluster.heal_network()

    def check_events(self, records: list[Record]) -> None:
        """Each epoch is one run of offsets, and leads from one prefix of the writes to a later one."""
        table: dict[int, Any] = {}
        model: dict[int, Any] = {}
        applied_count = last_epoch = 0
        for epoch, group in itertools.groupby(records, lambda record: record.epoch):
            epoch_records = list(group)
            assert epoch > last_epoch
            assert epoch_records[-1].offset - epoch_records[0].offset == len(epoch_records) - 1
            assert len({record.key for record in epoch_records}) == len(epoch_records)
            for record in epoch_records:
                event, key = record.parse_value(), record.parse_key()["k"]
                assert event["before"] == table.get(key)
                table[key] = event["after"]
            latest = max(row["latest"] for row in table.values())
            self.apply_writes(model, applied_count, latest)
            assert table == model
            applied_count, last_epoch = latest, epoch
        assert applied_count == len(self.writes)

    def check_topics(self) -> None:
        def has_last_write(records: list[Record]) -> bool:
            return bool(records) and records[-1].parse_value()["after"]["latest"] == len(self.writes)

        events = self.events.read_records(has_last_write)
        self.check_events(events)
        inserted = sorted((record.epoch, *record.parse_value()["after"].values()) for record in events)
        rows = self.rows.read_records(lambda records: len(records) >= len(events))
        assert sorted((record.epoch, *record.parse_value().values()) for record in rows) == inserted
        changes = read_subscription(self.cluster, self.first_epoch, events[-1].epoch)
        assert sorted((epoch, *row) for epoch, weight, *row in changes if weight > 0) == inserted
        print(f"{len(self.writes)} writes, {len({record.epoch for record in events})} epochs, {len(events)} events")


@pytest.mark.memory(8)
@pytest.mark.cpu_load(4)
@pytest.mark.parametrize(
    "inject_faults", [Scenario.inject_frontend_faults, Scenario.inject_node_faults, KafkaScenario.inject_broker_faults]
)
def test_topics_equal_the_history(
    start_network_cluster: Callable[..., NodeCluster],
    start_kafka: Callable[[], KafkaBroker],
    inject_faults: Callable[[KafkaScenario], None],
) -> None:
    broker = start_kafka()
    with contextlib.closing(TopicReader(broker)) as reader:
        scenario = KafkaScenario(start_network_cluster(worker_count=3), broker, reader)
        scenario.run_faults(lambda: inject_faults(scenario))
        scenario.check_topics()
