"""Exits 1 if the changes on a promoted MySQL replica are skipped, because the old primary ran a TRUNCATE shortly before.

The positions and times are those that Debezium 3.7.1 sent for two MySQL 9.6 servers with GTIDs. Each server numbers its own
binlog files. With --control, the replica's file number is higher than the old primary's.
"""
import json, sys, time
from harness import *
from clients_support import *

START_MILLIS = int(time.time() * 1000) - 20_000
BINLOG_FILES = {1: "binlog.000003", 2: "binlog.000004" if IS_CONTROL else "binlog.000001"}


def send_event(operation, key, value, server_id, position, elapsed_millis):
    source = {"connector": "mysql", "server_id": server_id, "file": BINLOG_FILES[server_id], "pos": position, "row": 0,
              "ts_ms": START_MILLIS + elapsed_millis}
    event = {"op": operation, "source": source, "ts_ms": source["ts_ms"] + 5}
    if key is None:
        return broker.send_records("orders", [json.dumps(event)])
    event["before" if operation == "d" else "after"] = {"id": key, "status": value}
    record_key = json.dumps({"id": key})
    broker.send_records("orders", [(record_key, json.dumps(event))] + [(record_key, None)] * (operation == "d"), key % 3)


with exit_on_setup_failure(), KafkaBroker(17648) as broker, Cluster("debezium_failover", 17640, workers=1) as cluster:
    broker.run_command("create", "orders", 3)
    cluster.run_sql(f"CREATE TABLE orders (id int PRIMARY KEY, status text) WITH ({broker.format_options('orders')}, envelope = 'debezium')")
    send_event("t", None, None, 1, 275, 0)
    for key in (1, 2, 3):
        send_event("c", key, "old", 1, 561, 11)
    assert wait_until(lambda: cluster.run_sql("SELECT count(*) FROM orders") == [(3,)], 30)
    send_event("c", 4, "new", 2, 128168, 6142)
    send_event("u", 1, "new", 2, 128467, 6143)
    send_event("d", 2, "old", 2, 128759, 6145)
    assert wait_until(lambda: cluster.run_sql("SELECT sum(next_offset) FROM termflow.kafka_partitions") == [(8,)], 30)
    actual = cluster.run_sql("SELECT * FROM orders ORDER BY id")
    errors = cluster.run_sql("SELECT kind FROM termflow.kafka_errors")
expected = [(1, "new"), (3, "old"), (4, "new")]
print(f"{expected=} {actual=} {errors=}")
sys.exit(actual != expected or bool(errors))
