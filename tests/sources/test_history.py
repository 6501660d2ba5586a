"""Transfers commit in PostgreSQL while both sides fail. Every read must equal a prefix of the recorded transfers."""

import contextlib
import itertools
import random
import signal
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import wait_until
from history_support import NodeCluster, is_retryable
from sources.database import SOURCE_ADDRESS, TIMEOUT_SECONDS, LogicalServer, Replication

ACCOUNT_COUNT = 20_000
TABLES = ("checking", "savings", "counter")
CHECKSUM = "SELECT sum(id * balance) AS checksum FROM {}"
DIRECT = f"SELECT n, ({CHECKSUM.format('checking')}) AS c, ({CHECKSUM.format('savings')}) AS s FROM counter"
VIEWS = {
    "flat": DIRECT,
    "of_checking": CHECKSUM.format("checking"),
    "of_savings": CHECKSUM.format("savings"),
    "on_views": "SELECT n, c.checksum AS c, s.checksum AS s FROM counter, of_checking c, of_savings s",
    "on_one_view": f"SELECT n, checksum AS c, ({CHECKSUM.format('savings')}) AS s FROM counter, of_checking",
}
QUERIES = ("TABLE flat", "TABLE on_views", "TABLE on_one_view", DIRECT)
# The lock on the counter orders the commits, and the unpublished table transfers records them.
TRANSFER = """
    UPDATE checking SET balance = balance - {amount} WHERE id BETWEEN {first} AND {last};
    UPDATE savings SET balance = balance + {amount} WHERE id = {first};
    UPDATE counter SET n = n + 1; INSERT INTO transfers SELECT n, {first}, {last}, {amount} FROM counter"""


class Scenario(Replication):
    def __init__(self, cluster: NodeCluster, server: LogicalServer) -> None:
        super().__init__(cluster, server)
        self.is_finished = threading.Event()
        # By query and frontend index.
        self.reads: dict[tuple[str, int], list[tuple[int, int, int]]] = {
            reader: [] for reader in itertools.product(QUERIES, range(2))
        }
        for table in ("checking", "savings"):
            server.run_sql(f"""
                CREATE TABLE {table} (id bigint PRIMARY KEY, balance bigint, note text);
                INSERT INTO {table} SELECT id, 0, repeat('x', 300) FROM generate_series(1, {ACCOUNT_COUNT}) id""")
        server.run_sql("""
            CREATE TABLE counter (id int PRIMARY KEY, n int); INSERT INTO counter VALUES (1, 0);
            CREATE TABLE transfers (n int PRIMARY KEY, first bigint, last bigint, amount bigint)""")

    def write_transfers(self, seed: int, interval_seconds: float, row_count: int) -> None:
        generator = random.Random(seed)
        while not self.is_finished.wait(0.1):
            with contextlib.suppress(psycopg.OperationalError), self.server.connect() as connection:
                while not self.is_finished.wait(interval_seconds):
                    first = generator.randint(1, ACCOUNT_COUNT - row_count + 1)
                    amount = generator.randint(1, 1000)
                    connection.execute(TRANSFER.format(first=first, last=first + row_count - 1, amount=amount).encode())

    def record_reads(self, query: str, frontend_index: int) -> None:
        while not self.is_finished.wait(1 if query == DIRECT else 0.1):
            try:
                self.reads[query, frontend_index] += self.cluster.run_sql(query, 5, frontend_index)
            except psycopg.Error as error:
                if not is_retryable(error.sqlstate) and error.sqlstate != "57014":
                    raise

    def wait_for_progress(self) -> None:
        ((count,),) = self.server.run_sql("SELECT n FROM counter")
        histories = [self.reads[query, self.frontend_index] for query in QUERIES]
        assert wait_until(lambda: all(reads and reads[-1][0] > count for reads in histories), TIMEOUT_SECONDS), (
            self.run_sql("TABLE termflow.sources")
        )

    def select_owner(self) -> str:
        """Returns the frontend of the source's task, and uses the other one for statements."""
        self.wait_for_source("node_id IS NOT NULL")
        ((node_id,),) = self.run_sql("SELECT node_id FROM termflow.sources")
        self.frontend_index = 1 - int(node_id[-1])
        return str(node_id)

    @contextlib.contextmanager
    def kill_node(self, node_id: str) -> Iterator[None]:
        self.cluster.kill_nodes(node_id)
        yield
        self.cluster.start_node(node_id)
        assert self.cluster.wait_until_alive(TIMEOUT_SECONDS)

    @contextlib.contextmanager
    def pause_node(self, node_id: str) -> Iterator[None]:
        self.cluster.signal_nodes(signal.SIGSTOP, node_id)
        try:
            yield
        finally:
            self.cluster.signal_nodes(signal.SIGCONT, node_id)
        assert self.cluster.wait_until_alive(TIMEOUT_SECONDS)

    @contextlib.contextmanager
    def cut_off_from_coordinators(self, node_id: str) -> Iterator[None]:
        """The node keeps running, and still reaches the log and PostgreSQL."""
        self.cluster.drop_packets([node_id], self.cluster.list_nodes("coordinator"))
        yield
        self.cluster.heal_network()
        assert self.cluster.wait_until_alive(TIMEOUT_SECONDS)

    def inject_frontend_faults(self) -> None:
        for inject_fault in (self.pause_node, self.kill_node, self.cut_off_from_coordinators, self.pause_node):
            owner = self.select_owner()
            with inject_fault(owner):
                self.wait_for_source(f"node_id <> '{owner}'")
                self.wait_for_progress()
            self.wait_for_progress()

    def inject_node_faults(self) -> None:
        with self.kill_node(self.run_sql("SELECT node_id FROM termflow.tasks")[0][0]):
            self.wait_for_progress()
        for inject_fault, role in itertools.product((self.kill_node, self.pause_node), ("log", "coordinator")):
            with inject_fault(self.cluster.find_leader(role)):
                self.wait_for_progress()
        self.cluster.retry_sql("ALTER MATERIALIZED VIEW flat SET (parallelism = 3)")

    def inject_server_faults(self) -> None:
        self.server.stop_server("immediate")
        self.wait_for_source("state = 'FAILING'")
        with self.kill_node(self.select_owner()):
            self.server.start_server()
            self.wait_for_progress()
        self.server.signal_processes(signal.SIGSTOP)
        try:
            self.wait_for_source("state = 'FAILING'")
        finally:
            self.server.signal_processes(signal.SIGCONT)
        self.wait_for_progress()
        self.cluster.run_nft(f"add rule ip history faults ip daddr {SOURCE_ADDRESS} drop")
        self.wait_for_source("state = 'FAILING'")
        self.cluster.heal_network()

    def inject_snapshot_faults(self) -> None:
        """Each new snapshot loses its frontend, which is paused in the first round and then resumes."""
        for inject_fault in (self.pause_node, self.kill_node):
            self.server.run_sql("ALTER PUBLICATION p DROP TABLE savings; ALTER PUBLICATION p ADD TABLE savings")
            self.wait_for_table_stop("savings")
            owner = self.select_owner()
            self.run_sql("ALTER TABLE savings RESUME")
            self.wait_for_source("state IN ('SNAPSHOTTING', 'RUNNING')")
            with inject_fault(owner):
                self.wait_for_progress()
            self.wait_for_progress()

    def check_reads(self) -> None:
        states = [(0, 0, 0)]
        for n, first, last, amount in self.server.run_sql("TABLE transfers ORDER BY n"):
            _, checking, savings = states[-1]
            states.append((n, checking - amount * sum(range(first, last + 1)), savings + amount * first))
        for (query, _), reads in self.reads.items():
            counts = [read[0] for read in reads]
            assert counts == sorted(counts), query
            assert [read for read in reads if read != states[read[0]]] == [], query
            self.wait_for_rows(query, states[-1:])
            print(f"{len(reads)} reads of {len(set(counts))} commits among {len(states)}: {query}")
        for table in TABLES:
            self.wait_until_equal(f"SELECT * FROM {table} ORDER BY id")
        self.wait_for_source("state = 'RUNNING' AND last_error IS NULL")


@pytest.mark.cpu_load(4)
@pytest.mark.memory(8)
@pytest.mark.parametrize("faults", ["frontend", "node", "server", "snapshot"])
def test_history(start_network_cluster: Callable[..., NodeCluster], server: LogicalServer, faults: str) -> None:
    scenario = Scenario(start_network_cluster(worker_count=3), server)
    with ThreadPoolExecutor(max_workers=16) as executor:
        try:
            threads = [executor.submit(scenario.write_transfers, seed, 0.01, 1) for seed in range(2)]
            # Such a transaction exceeds a batch, so the log has a part of it for a while.
            threads.append(executor.submit(scenario.write_transfers, 2, 3, ACCOUNT_COUNT))
            scenario.create_source(*TABLES)
            for name, query in VIEWS.items():
                scenario.run_sql(f"CREATE MATERIALIZED VIEW {name} AS {query}")
            threads += [executor.submit(scenario.record_reads, *reader) for reader in scenario.reads]
            scenario.wait_for_progress()
            getattr(scenario, f"inject_{faults}_faults")()
            scenario.wait_for_progress()
        finally:
            scenario.is_finished.set()
            for thread in threads:
                thread.result()
    scenario.check_reads()
