# Expected failure: WRONG-15
"""Exits 1 if a Debezium table on a topic with several partitions is accepted, and keeps its rows after a truncate event."""
import json, sys
from harness import *
from clients_support import *

PARTITION_COUNT = 1 if IS_CONTROL else 2

with exit_on_setup_failure(), KafkaBroker(17628) as broker, Cluster("debezium_partitions", 17620, workers=1) as cluster:
    broker.run_command("create", "orders", PARTITION_COUNT)
    result = cluster.try_sql(f"CREATE TABLE orders (id int PRIMARY KEY) WITH ({broker.format_options('orders')}, envelope = 'debezium')")
    if result.startswith("ERROR 0A000"):
        print(f"the table is refused: {result}")
        sys.exit(0)
    for key in range(4):
        broker.send_records("orders", [json.dumps({"op": "c", "after": {"id": key}, "source": {"lsn": key + 1}})], key % PARTITION_COUNT)
    assert wait_until(lambda: cluster.run_sql("SELECT count(*) FROM orders") == [(4,)], 60)
    broker.send_records("orders", [json.dumps({"op": "t", "source": {"lsn": 5}}), json.dumps({"op": "c", "after": {"id": 9}, "source": {"lsn": 6}})])
    wait_until(lambda: cluster.run_sql("SELECT id FROM orders") == [(9,)], 15)
    actual = [row[0] for row in cluster.run_sql("SELECT id FROM orders ORDER BY id")]
    errors = cluster.run_sql("SELECT kind FROM termflow.kafka_errors")
print(f"expected=[9] actual={actual} errors={errors}")
sys.exit(actual != [9])
