"""Exits 1 if changes are skipped, because Debezium reads them from a MySQL replica shortly after a TRUNCATE.

The connector is behind when it fails over, so it reads the primary's last changes from the replica's binlog. Those keep the
primary's server_id, and have the replica's file and pos. With --control, the replica's file number is higher than the primary's.
"""
import json, sys, time
from harness import *
from clients_support import *

START_MILLIS = int(time.time() * 1000) - 20_000
PRIMARY_FILE, REPLICA_FILE = "binlog.000003", "binlog.000004" if IS_CONTROL else "binlog.000001"


def send_event(operation, key, value, server_id, file, position, commit_millis, read_millis):
    source = {"connector": "mysql", "server_id": server_id, "file": file, "pos": position, "row": 0, "ts_ms": START_MILLIS + commit_millis}
    event = {"op": operation, "source": source, "ts_ms": START_MILLIS + read_millis}
    if key is None:
        return broker.send_records("orders", [json.dumps(event)])
    event["before" if operation == "d" else "after"] = {"id": key, "status": value}
    record_key = json.dumps({"id": key})
    broker.send_records("orders", [(record_key, json.dumps(event))] + [(record_key, None)] * (operation == "d"), key % 3)


with exit_on_setup_failure(), KafkaBroker(17728) as broker, Cluster("debezium_replica_binlog", 17720, workers=1) as cluster:
    broker.run_command("create", "orders", 3)
    cluster.run_sql(f"CREATE TABLE orders (id int PRIMARY KEY, status text) WITH ({broker.format_options('orders')}, envelope = 'debezium')")
    send_event("t", None, None, 1, PRIMARY_FILE, 275, 0, 5)
    for key in (1, 2, 3):
        send_event("c", key, "old", 1, PRIMARY_FILE, 561, 11, 16)
    assert wait_until(lambda: cluster.run_sql("SELECT count(*) FROM orders") == [(3,)], 30)
    send_event("c", 4, "new", 1, REPLICA_FILE, 128168, 2000, 9000)
    send_event("u", 1, "new", 1, REPLICA_FILE, 128467, 2001, 9001)
    send_event("d", 2, "old", 1, REPLICA_FILE, 128759, 2002, 9002)
    send_event("c", 5, "new", 2, REPLICA_FILE, 129100, 6000, 9003)
    assert wait_until(lambda: cluster.run_sql("SELECT sum(next_offset) FROM termflow.kafka_partitions") == [(9,)], 30)
    actual = cluster.run_sql("SELECT * FROM orders ORDER BY id")
    errors = cluster.run_sql("SELECT kind FROM termflow.kafka_errors")
expected = [(1, "new"), (3, "old"), (4, "new"), (5, "new")]
print(f"{expected=} {actual=} {errors=}")
sys.exit(actual != expected or bool(errors))
