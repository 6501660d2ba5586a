"""Writes continue while nodes and targets fail. Each state of a table and of a receiver is a prefix of the writes."""

import contextlib
import random
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import psycopg
import pytest

from clients_support import PostgresServer
from harness import connect_to_port
from history_support import NodeCluster
from sinks.http_receiver import HttpReceiver
from sinks.scenario import Scenario
from sinks.topics import SinkStatus

# The trigger stops the sink if it applies a change twice or out of order.
TARGET = """
    CREATE TABLE target (k int PRIMARY KEY, total bigint, latest int);
    CREATE FUNCTION check_order() RETURNS trigger LANGUAGE plpgsql AS
      $$ BEGIN ASSERT NEW.latest > OLD.latest; RETURN NEW; END $$;
    CREATE TRIGGER check_order BEFORE UPDATE ON target FOR EACH ROW EXECUTE FUNCTION check_order()"""


class TargetScenario(Scenario):
    def __init__(self, cluster: NodeCluster, server: PostgresServer, receiver: HttpReceiver) -> None:
        super().__init__(cluster)
        self.server, self.receiver = server, receiver
        self.table_states: list[list[tuple[Any, ...]]] = []
        with contextlib.closing(connect_to_port(server.port)) as connection:
            connection.execute(TARGET)
        generator = random.Random(1)
        receiver.choose_status = lambda: generator.choice([200] * 100 + [0, 500])
        url = f"postgresql://termflow@127.0.0.1:{server.port}/termflow"
        cluster.run_sql(f"""
            CREATE SINK p FROM v WITH (connector = 'postgres', url = '{url}', table = 'target', key = 'k');
            CREATE SINK h FROM v WITH (connector = 'http', url = '{receiver.url}', max_request_bytes = 30000)""")
        self.events, self.rows = SinkStatus(cluster, "p"), SinkStatus(cluster, "h")

    def read_table(self) -> None:
        with contextlib.closing(connect_to_port(self.server.port)) as connection:
            self.table_states.append(connection.execute("TABLE target").fetchall())

    def poll_table(self) -> None:
        while not self.is_finished.wait(0.1):
            with contextlib.suppress(psycopg.OperationalError):
                self.read_table()

    def inject_faults_at_postgres_sink(self) -> None:
        self.inject_frontend_faults()
        self.server.run_program("pg_ctl", "-D", "data", "-l", "server.log", "-w", "-m", "immediate", "restart")
        self.wait_for_progress()
        # Only the responses to the open connection are lost, so the sink must give it up by itself.
        with contextlib.closing(connect_to_port(self.server.port)) as connection:
            query = "SELECT client_port FROM pg_stat_activity JOIN pg_locks USING (pid) WHERE locktype = 'advisory'"
            ((client_port,),) = connection.execute(query).fetchall()
        self.cluster.run_nft(f"add rule ip history faults tcp sport {self.server.port} tcp dport {client_port} drop")
        self.wait_for_progress()
        self.cluster.heal_network()

    def inject_faults_at_http_sink(self) -> None:
        self.events, self.rows = self.rows, self.events
        self.inject_frontend_faults()
        with self.kill_node(self.cluster.find_leader("coordinator")):
            self.wait_for_progress()

    def list_receiver_states(self) -> Iterator[list[tuple[Any, ...]]]:
        rows: Counter[tuple[Any, ...]] = Counter()
        for changes in self.receiver.list_epochs():
            for weight, *row in changes:
                rows[tuple(row)] += weight
            assert set(rows.values()) <= {0, 1}
            rows = +rows
            yield list(rows)

    def check_targets(self) -> None:
        for sink in (self.events, self.rows):
            sink.wait_for_delivery()
        self.read_table()
        for states in (self.table_states, self.list_receiver_states()):
            model: dict[int, Any] = {}
            applied_count = 0
            for rows in states:
                latest = max((row[2] for row in rows), default=0)
                assert latest >= applied_count
                self.apply_writes(model, applied_count, latest)
                assert sorted(rows) == sorted(tuple(row.values()) for row in model.values())
                applied_count = latest
            assert applied_count == len(self.writes)


@pytest.mark.memory(8)
@pytest.mark.cpu_load(4)
@pytest.mark.parametrize(
    "inject_faults", [TargetScenario.inject_faults_at_postgres_sink, TargetScenario.inject_faults_at_http_sink]
)
def test_targets_equal_the_history(
    start_network_cluster: Callable[..., NodeCluster],
    private_ports: Iterator[int],
    inject_faults: Callable[[TargetScenario], None],
) -> None:
    with (
        PostgresServer(next(private_ports)) as server,
        contextlib.closing(HttpReceiver()) as receiver,
        ThreadPoolExecutor() as executor,
    ):
        scenario = TargetScenario(start_network_cluster(worker_count=3), server, receiver)
        poller = executor.submit(scenario.poll_table)
        scenario.run_faults(lambda: inject_faults(scenario))
        poller.result()
        scenario.check_targets()
