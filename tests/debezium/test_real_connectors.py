"""Tables follow real source databases through Kafka Connect and Debezium, while both sides are killed."""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from debezium.servers import ConnectWorker, MySqlSource, PostgresSource
from debezium.workloads import MySqlWorkload, PostgresWorkload, run_transactions
from harness import wait_until

# Each round kills the connector, and one of our nodes.
ROUND_COUNT = int(os.environ.get("TERMFLOW_DEBEZIUM_ROUNDS", "3"))
PARTITION_COUNTS = {"one": 1, "three": 3}
TIMEOUT_SECONDS = 180


class Replica:
    """The tables of Termflow that follow one source, through both connectors."""

    def __init__(self, cluster, broker, source, workload):
        self.cluster, self.source = cluster, source
        self.tables = {
            f"{prefix}_{table.name}": table
            for prefix, partition_count in PARTITION_COUNTS.items()
            for table in workload.tables
            if table.has_key or partition_count == 1
        }
        for name, table in self.tables.items():
            topic = name.replace("_", f".{source.topic_infix}.", 1)
            options = f"{broker.format_options(topic)}, envelope = 'debezium', missing_snapshot_rows = 'delete'"
            statement = f"CREATE TABLE {name} ({table.columns}) WITH ({options})"
            is_created = wait_until(lambda text=statement: "ERROR" not in cluster.try_sql(text), TIMEOUT_SECONDS)
            assert is_created, cluster.try_sql(statement)
            cluster.run_sql(f"CREATE MATERIALIZED VIEW {name}_view AS SELECT * FROM {name}")

    def list_differences(self):
        """Returns the rows that only the source has, and those that only a table or its view has."""
        differences = {}
        for name, table in self.tables.items():
            expected = self.source.run_sql(f"SELECT {table.query} FROM {table.name}")
            for relation in (name, f"{name}_view"):
                rows = [tuple(map(str, row)) for row in self.cluster.run_sql(f"SELECT {table.query} FROM {relation}")]
                if sorted(rows) != sorted(expected):
                    differences[relation] = (set(expected) - set(rows), set(rows) - set(expected))
        return differences

    def wait_until_equal(self):
        def is_equal():
            self.assert_no_stop()
            return not self.list_differences()

        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not is_equal():
            assert time.monotonic() < deadline, self.list_differences()
            time.sleep(1)

    def assert_no_stop(self):
        assert self.cluster.run_sql("SELECT * FROM termflow.kafka_readers WHERE state = 'STOPPED'") == []
        assert self.cluster.run_sql("SELECT * FROM termflow.kafka_errors") == []

    def count_records(self):
        return self.cluster.run_sql("SELECT coalesce(sum(next_offset), 0) FROM termflow.kafka_partitions")[0][0]


def wait_for_stored_offsets(worker):
    previous_time = worker.get_offsets_time()
    assert wait_until(lambda: worker.get_offsets_time() != previous_time, TIMEOUT_SECONDS)


@pytest.mark.cpu_load(4)
@pytest.mark.memory(6)
@pytest.mark.parametrize(
    ("source_class", "workload"),
    [(PostgresSource, PostgresWorkload()), (MySqlSource, MySqlWorkload())],
    ids=["postgres", "mysql"],
)
def test_tables_equal_their_source_and_never_stop(
    source_class, workload, start_cluster, start_kafka, private_ports, exit_stack, output_directory
):
    broker = start_kafka()
    source = exit_stack.enter_context(source_class(next(private_ports)))
    source.run_sql(workload.setup)
    overrides = [
        {"name": name, "topic.prefix": name, "topic.creation.default.partitions": partition_count}
        | source.create_options(name, index, broker)
        for index, (name, partition_count) in enumerate(PARTITION_COUNTS.items())
    ]
    worker = ConnectWorker(output_directory, next(private_ports), broker, source.template_name, overrides)
    exit_stack.enter_context(worker)
    cluster = start_cluster(workers=1)
    replica = Replica(cluster, broker, source, workload)
    replica.wait_until_equal()

    # The connector takes its snapshot again, and sends no event for the rows that were deleted meanwhile.
    worker.kill_worker()
    worker.delete_offsets()
    for table in workload.tables:
        source.run_sql(f"DELETE FROM {table.name} WHERE id IN (2, 3)")
    worker.start_worker()
    replica.wait_until_equal()

    stop_event = threading.Event()
    with ThreadPoolExecutor() as executor:
        clients = [executor.submit(run_transactions, source, workload, seed, stop_event) for seed in range(3)]
        try:
            for round_index in range(ROUND_COUNT):
                wait_for_stored_offsets(worker)
                # The events from here on are sent again.
                minimum_count = replica.count_records() + 300
                assert wait_until(lambda count=minimum_count: replica.count_records() > count, TIMEOUT_SECONDS)
                replica.assert_no_stop()
                worker.kill_worker()
                worker.start_worker()
                wait_for_stored_offsets(worker)
                [node_id] = cluster.list_nodes(("frontend", "log")[round_index % 2])
                cluster.kill_nodes(node_id)
                cluster.start_node(node_id)
                assert wait_until(replica.count_records, TIMEOUT_SECONDS)
        finally:
            stop_event.set()
    transaction_count = sum(client.result() for client in clients)
    # A change that follows all others shows that nothing more is to come.
    for table in workload.tables:
        source.run_sql(f"UPDATE {table.name} SET name = -1 WHERE id % 5 = 0")
    replica.wait_until_equal()
    print(f"{transaction_count} transactions, {replica.count_records()} records")
    assert transaction_count > 100
