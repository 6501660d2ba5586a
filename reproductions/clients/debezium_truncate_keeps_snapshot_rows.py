"""Exits 1 if a Debezium truncate keeps the rows of an earlier incremental snapshot, whose events have no lsn."""
import json, sys, time
from harness import *
from clients_support import *

SNAPSHOT_MILLIS = int(time.time() * 1000) - 3_600_000
TRUNCATE_MILLIS = SNAPSHOT_MILLIS + 3_500_000

with exit_on_setup_failure(), KafkaBroker(17648) as broker, Cluster("debezium_snapshot_truncate", 17640, workers=1) as cluster:
    broker.run_command("create", "orders", 2)
    cluster.run_sql(f"CREATE TABLE orders (id int PRIMARY KEY) WITH ({broker.format_options('orders')}, envelope = 'debezium')")
    for key in range(4):
        source = {"connector": "postgresql", "snapshot": "incremental", "ts_ms": SNAPSHOT_MILLIS, "txId": None, "lsn": 100 if IS_CONTROL else None}
        broker.send_records("orders", [json.dumps({"op": "r", "after": {"id": key}, "source": source})], key % 2)
    assert wait_until(lambda: cluster.run_sql("SELECT count(*) FROM orders") == [(4,)], 60)
    broker.send_records("orders", [json.dumps({"op": "t", "source": {"lsn": 500, "ts_ms": TRUNCATE_MILLIS}})])
    assert wait_until(lambda: cluster.run_sql("SELECT id FROM orders WHERE id = 0") == [] or cluster.run_sql("SELECT 1 FROM termflow.kafka_errors"), 30)
    broker.send_records("orders", [json.dumps({"op": "c", "after": {"id": 9}, "source": {"lsn": 600, "ts_ms": TRUNCATE_MILLIS}})], 1)
    assert wait_until(lambda: cluster.run_sql("SELECT id FROM orders WHERE id = 9"), 30)
    actual = [row[0] for row in cluster.run_sql("SELECT id FROM orders ORDER BY id")]
    errors = cluster.run_sql("SELECT kind FROM termflow.kafka_errors")
print(f"expected=[9] actual={actual} errors={errors}")
sys.exit(actual != [9] or bool(errors))
