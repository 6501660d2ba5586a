"""Tables follow a source under load while the connector takes the snapshots that a signal requests."""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from debezium.servers import ConnectWorker, PostgresSource
from debezium.test_real_connectors import PARTITION_COUNTS, Replica
from debezium.workloads import PostgresWorkload, run_transactions
from harness import wait_until


@pytest.mark.on_request("it takes two minutes, and test_real_connectors covers snapshots without load")
@pytest.mark.parametrize("snapshot_type", ["blocking", "incremental"])
def test_snapshot_under_load(snapshot_type, start_cluster, start_kafka, private_ports, exit_stack, output_directory):
    broker, workload = start_kafka(), PostgresWorkload()
    source = exit_stack.enter_context(PostgresSource(next(private_ports)))
    source.run_sql(workload.setup)
    for name in PARTITION_COUNTS:
        source.run_sql(f"CREATE TABLE signals_{name} (id text PRIMARY KEY, type text NOT NULL, data text)")
    overrides = [
        {"name": name, "topic.prefix": name, "topic.creation.default.partitions": partition_count}
        | {"signal.data.collection": f"public.signals_{name}", "incremental.snapshot.chunk.size": 8}
        | source.create_options(name, index, broker)
        for index, (name, partition_count) in enumerate(PARTITION_COUNTS.items())
    ]
    exit_stack.enter_context(
        ConnectWorker(output_directory, next(private_ports), broker, source.template_name, overrides)
    )
    cluster = start_cluster(workers=1)
    replica = Replica(cluster, broker, source, workload)
    replica.wait_until_equal()

    collections = [f"public.{table.name}" for table in workload.tables if table.has_key or snapshot_type == "blocking"]
    signal = json.dumps({"type": snapshot_type, "data-collections": collections})
    stop_event = threading.Event()
    with ThreadPoolExecutor() as executor:
        for seed in range(3):
            executor.submit(run_transactions, source, workload, seed, stop_event)
        try:
            for round_index in range(3):
                time.sleep(3)
                for name in PARTITION_COUNTS:
                    source.run_sql(
                        f"INSERT INTO signals_{name} VALUES ('{round_index}', 'execute-snapshot', '{signal}')"
                    )
                time.sleep(12)
                print(cluster.run_sql("SELECT DISTINCT last_error FROM termflow.kafka_readers WHERE state = 'STOPPED'"))
        finally:
            stop_event.set()
    wait_until(lambda: not replica.list_differences(), 30, 2)
    stops = dict(cluster.run_sql("SELECT table_name, last_error FROM termflow.kafka_readers WHERE state = 'STOPPED'"))
    differences = replica.list_differences()
    print(*stops.values(), *cluster.run_sql("SELECT table_name, kind, message FROM termflow.kafka_errors"), sep="\n")
    for name, difference in differences.items():
        print(name, "STOPPED" if name.removesuffix("_view") in stops else f"RUNNING {difference}")
    assert not stops
    assert not differences
