"""Exits 1 if Avro records are skipped because their schema's namespace has a hyphen, as Debezium's has for topic.prefix=eu-orders.

Avro's Java library accepts such a namespace up to 1.11, and names do not affect the encoding. With --control it has an underscore.
"""
import sys
from harness import *
from clients_support import *

NAMESPACE = "eu_orders.public.orders" if IS_CONTROL else "eu-orders.public.orders"

with exit_on_setup_failure(), KafkaBroker(17648) as broker, Cluster("avro_namespace", 17640, workers=1) as cluster:
    registry = SchemaRegistry({1: {"type": "record", "name": "Value", "namespace": NAMESPACE, "fields": [{"name": "id", "type": "int"}]}})
    broker.run_command("create", "orders", 1)
    broker.send_records("orders", [encode_avro(1, key) for key in range(3)])
    cluster.run_sql(f"CREATE TABLE orders (id int) WITH ({broker.format_options('orders', 'avro')}, schema_registry_url = '{registry.url}')")
    wait_for_offset(cluster, "orders", 3)
    actual = cluster.run_sql("SELECT id FROM orders ORDER BY id")
    print(f"{actual=} errors={cluster.run_sql('SELECT DISTINCT kind, message FROM termflow.kafka_errors')}")
sys.exit(actual != [(0,), (1,), (2,)])
