"""A view with two sinks, whose writes are recorded while nodes fail."""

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

from history_support import NodeCluster, is_retryable
from sinks.topics import SinkStatus

KEY_COUNT = 500
ROWS_PER_WRITE = 200
Write = list[tuple[int, int]]


class Scenario:
    """A subclass creates the two sinks. Faults of frontends hit that of events."""

    events: SinkStatus
    rows: SinkStatus

    def __init__(self, cluster: NodeCluster) -> None:
        self.cluster = cluster
        self.writes: list[Write] = []
        self.is_finished = threading.Event()
        cluster.run_sql("CREATE TABLE events (sequence int, k int, amount int) WITH (partitions = 1)")
        cluster.run_sql(
            "CREATE MATERIALIZED VIEW v WITH (parallelism = 2) AS"
            " SELECT k, sum(amount) AS total, max(sequence) AS latest FROM events GROUP BY k"
        )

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
        """The node keeps running, and still reaches the log and the target."""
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

    def run_faults(self, inject_faults: Callable[[], None]) -> None:
        with ThreadPoolExecutor() as executor:
            writer = executor.submit(self.write_rows)
            try:
                self.wait_for_progress()
                inject_faults()
                self.wait_for_progress()
            finally:
                self.is_finished.set()
            writer.result()

    def apply_writes(self, model: dict[int, Any], applied_count: int, latest: int) -> None:
        """Advances model, the expected rows by key, from applied_count writes to latest."""
        for sequence in range(applied_count + 1, latest + 1):
            for key, amount in self.writes[sequence - 1]:
                model[key] = {"k": key, "total": model.get(key, {"total": 0})["total"] + amount, "latest": sequence}
