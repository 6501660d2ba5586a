"""Exits 1 if an insert after a TRUNCATE is skipped, because Debezium reads it from a replica's binlog with the same file number.

With --control, its position in that file is above the truncate's.
"""
import json, sys, time
from harness import *
from clients_support import *

START_MILLIS = int(time.time() * 1000) - 20_000


def format_event(position, commit_millis, **fields):
    source = {"connector": "mysql", "server_id": 1, "file": "binlog.000003", "pos": position, "row": 0, "ts_ms": START_MILLIS + commit_millis}
    return json.dumps({"source": source, "ts_ms": START_MILLIS + commit_millis + 5, **fields})


def wait_for_records(record_count):
    assert wait_until(lambda: cluster.run_sql("SELECT sum(next_offset) FROM termflow.kafka_partitions") == [(record_count,)], 30)


with exit_on_setup_failure(), KafkaBroker(17728) as broker, Cluster("debezium_equal_binlog", 17720, workers=1) as cluster:
    broker.run_command("create", "orders", 3)
    cluster.run_sql(f"CREATE TABLE orders (id int PRIMARY KEY) WITH ({broker.format_options('orders')}, envelope = 'debezium')")
    broker.send_records("orders", [format_event(5000, 0, op="t")])
    wait_for_records(1)
    broker.send_records("orders", [(json.dumps({"id": 1}), format_event(6000 if IS_CONTROL else 300, 2000, op="c", after={"id": 1}))], 1)
    wait_for_records(2)
    rows, errors = cluster.run_sql("TABLE orders"), cluster.run_sql("SELECT kind FROM termflow.kafka_errors")
print(f"{rows=} {errors=}")
sys.exit(rows != [(1,)])
