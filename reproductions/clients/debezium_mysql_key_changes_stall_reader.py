"""Exits 1 if a table needs over 20 s for 5,000 MySQL key changes whose events are all in the topic.

Debezium stamps the deletion and the creation of a key change separately. In a recording of Debezium 3.7.1 with MySQL 9.6, their
top-level ts_ms differed in 151 of 5,000 pairs. With --control they never differ.
"""
import json, sys, time, zlib
from harness import *
from clients_support import *

ROW_COUNT, KEY_SHIFT, PARTITION_COUNT = 5000, 100_000, 3
COMMIT_MILLIS = int(time.time() * 1000)
records = [[] for _ in range(PARTITION_COUNT)]


def format_key(key):
    return json.dumps({"id": key})


def add_event(operation, key, position, connector_millis, *header):
    source = {"connector": "mysql", "file": "binlog.000001", "pos": position, "row": 0, "ts_ms": COMMIT_MILLIS}
    event = {"op": operation, "before" if operation == "d" else "after": {"id": key}, "source": source, "ts_ms": connector_millis}
    records[zlib.crc32(format_key(key).encode()) % PARTITION_COUNT] += (
        [(format_key(key), json.dumps(event), *header)] + [(format_key(key), None)] * (operation == "d"))


def send_events():
    for partition, pending in enumerate(records):
        broker.send_records("orders", pending, partition)
        pending.clear()


with exit_on_setup_failure(), KafkaBroker(17648) as broker, Cluster("debezium_mysql_key_changes", 17640, workers=1) as cluster:
    broker.run_command("create", "orders", PARTITION_COUNT)
    for key in range(ROW_COUNT):
        add_event("c", key, 100, COMMIT_MILLIS)
    for key in range(ROW_COUNT):
        add_event("d", key, 200, COMMIT_MILLIS + key // 33, "__debezium.newkey", format_key(key + KEY_SHIFT))
        add_event("c", key + KEY_SHIFT, 200, COMMIT_MILLIS + (key + (not IS_CONTROL)) // 33, "__debezium.oldkey", format_key(key))
    send_events()
    cluster.run_sql(f"CREATE TABLE orders (id int PRIMARY KEY) WITH ({broker.format_options('orders')}, envelope = 'debezium')")
    start_time = time.time()
    query = f"SELECT count(*), count(*) FILTER (WHERE id >= {KEY_SHIFT}) FROM orders"
    is_complete = wait_until(lambda: cluster.run_sql(query) == [(ROW_COUNT, ROW_COUNT)], 20)
    print(f"after {time.time() - start_time:.1f} s: (rows, changed keys) = {cluster.run_sql(query)[0]}, expected {ROW_COUNT} each")
sys.exit(not is_complete)
