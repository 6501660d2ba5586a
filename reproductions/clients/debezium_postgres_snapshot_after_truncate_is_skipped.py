"""Exits 1 if the snapshot of a promoted standby, which lacks a recent TRUNCATE, is skipped. With --control its LSN is above the truncate's."""
import json, sys, time
from harness import *
from clients_support import *

START_MILLIS = (int(time.time()) - 60) * 1000

with exit_on_setup_failure(), KafkaBroker(17728) as broker, Cluster("debezium_new_snapshot", 17720, workers=1) as cluster:
    broker.run_command("create", "orders", 2)
    broker.send_records("orders", [json.dumps({"op": "t", "source": {"lsn": 5000, "ts_ms": START_MILLIS}, "ts_ms": START_MILLIS + 200})])
    source = {"lsn": 6000 if IS_CONTROL else 4000, "ts_ms": START_MILLIS + 30_000, "snapshot": "true"}
    broker.send_records("orders", [json.dumps({"op": "r", "after": {"id": 1}, "source": source, "ts_ms": START_MILLIS + 30_200})], 1)
    cluster.run_sql(f"CREATE TABLE orders (id int PRIMARY KEY) WITH ({broker.format_options('orders')}, envelope = 'debezium')")
    assert wait_until(lambda: cluster.run_sql("SELECT sum(next_offset) FROM termflow.kafka_partitions") == [(2,)], 60)
    has_row = wait_until(lambda: cluster.run_sql("TABLE orders") == [(1,)], 3)
print(f"{has_row=}")
sys.exit(not has_row)
