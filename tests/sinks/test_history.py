"""Writes continue while nodes and the broker fail. The topics must then equal the recorded writes, epoch by epoch."""

import contextlib
import itertools
import random
import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import psycopg
import pytest

from clients_support import KafkaBroker
from history_support import NodeCluster, is_retryable
from sinks.topics import Record, TopicReader, create_sink, read_subscription

KEY_COUNT = 500
ROWS_PER_WRITE = 200
Write = list[tuple[int, int]]


class Scenario:
    def __init__(self, cluster: NodeCluster, broker: KafkaBroker, reader: TopicReader) -> None:
        self.cluster, self.broker = cluster, broker
        self.writes: list[Write] = []
        self.is_finished = threading.Event()
        cluster.run_sql("CREATE TABLE events (sequence int, k int, amount int) WITH (partitions = 1)")
        cluster.run_sql(
            "CREATE MATERIALIZED VIEW v WITH (parallelism = 2) AS"
            " SELECT k, sum(amount) AS total, max(sequence) AS latest FROM events GROUP BY k"
        )
        cluster.run_sql("ALTER MATERIALIZED VIEW v SET (retain_changes = '1 hour')")
        self.events = create_sink(cluster, broker, reader, "envelope = 'debezium', key = 'k', partitions = 1")
        self.rows = create_sink(cluster, broker, reader, "envelope = 'append', partitions = 3")
        self.first_epoch = cluster.run_sql("SELECT epoch FROM termflow.get_epoch('v')")[0][0]

    def write_rows(self) -> None:
        generator = random.Random(1)
        while not self.is_finished.wait(0.02):
            self.writes.append(
                [(generator.randrange(KEY_COUNT), generator.randrange(100)) for _ in range(ROWS_PER_WRITE)]
            )
            sequence = len(self.writes)
            values = ", ".join(f"({sequence}, {key}, {amount})" for key, amount in self.writes[-1])
            for attempt in itertools.count():
                try:
                    self.cluster.run_sql(
                        f"SET termflow.write_id = 'writer:{sequence}'; INSERT INTO events VALUES {values}",
                        frontend_index=(self.events.frontend_index + attempt) % 2,
                    )
                    break
                except psycopg.Error as error:
                    if not is_retryable(error.sqlstate):
                        raise
                    time.sleep(0.1)

    def select_owner(self) -> str:
        """Returns the frontend of the sink self.events, and uses the other one for statements."""
        (node_id,) = self.events.get_status("node_id")
        self.events.frontend_index = self.rows.frontend_index = 1 - int(node_id[-1])
        return str(node_id)

    def wait_for_progress(self) -> None:
        for sink in (self.events, self.rows):
            sink.wait_for_status(f"delivered_epoch >= {self.get_epoch() + 2}")

    def get_epoch(self) -> int:
        return int(self.events.run_sql("SELECT committed_epoch FROM termflow.views")[0][0])

    @contextlib.contextmanager
    def kill_node(self, node_id: str) -> Iterator[None]:
        self.cluster.kill_nodes(node_id)
        yield
        self.cluster.start_node(node_id)
        assert self.cluster.wait_until_alive(120)

    @contextlib.contextmanager
    def pause_node(self, node_id: str) -> Iterator[None]:
        self.cluster.signal_nodes(signal.SIGSTOP, node_id)
        yield
        self.cluster.signal_nodes(signal.SIGCONT, node_id)
        assert self.cluster.wait_until_alive(120)

    @contextlib.contextmanager
    def cut_off_from_coordinators(self, node_id: str) -> Iterator[None]:
        """The node keeps running, and still reaches the log and the broker."""
        self.cluster.drop_packets([node_id], self.cluster.list_nodes("coordinator"))
        yield
        self.cluster.heal_network()
        assert self.cluster.wait_until_alive(120)

    def inject_frontend_faults(self) -> None:
        for inject_fault in (self.pause_node, self.kill_node, self.cut_off_from_coordinators, self.pause_node):
            owner = self.select_owner()
            with inject_fault(owner):
                self.events.wait_for_status(f"node_id <> '{owner}'")
                self.wait_for_progress()
            self.wait_for_progress()

    def inject_node_faults(self) -> None:
        worker = self.cluster.run_sql("SELECT node_id FROM termflow.tasks")[0][0]
        with self.kill_node(worker):
            self.wait_for_progress()
        for inject_fault, role in itertools.product((self.kill_node, self.pause_node), ("log", "coordinator")):
            with inject_fault(self.cluster.find_leader(role)):
                self.wait_for_progress()
        self.cluster.retry_sql("ALTER MATERIALIZED VIEW v SET (parallelism = 3)")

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
            for sequence in range(applied_count + 1, latest + 1):
                for key, amount in self.writes[sequence - 1]:
                    model[key] = {"k": key, "total": model.get(key, {"total": 0})["total"] + amount, "latest": sequence}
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
    "inject_faults", [Scenario.inject_frontend_faults, Scenario.inject_node_faults, Scenario.inject_broker_faults]
)
def test_topics_equal_the_history(
    start_network_cluster: Callable[..., NodeCluster],
    start_kafka: Callable[[], KafkaBroker],
    inject_faults: Callable[[Scenario], None],
) -> None:
    broker = start_kafka()
    with contextlib.closing(TopicReader(broker)) as reader, ThreadPoolExecutor() as executor:
        scenario = Scenario(start_network_cluster(worker_count=3), broker, reader)
        writer = executor.submit(scenario.write_rows)
        try:
            scenario.wait_for_progress()
            inject_faults(scenario)
            scenario.wait_for_progress()
        finally:
            scenario.is_finished.set()
        writer.result()
        scenario.check_topics()
