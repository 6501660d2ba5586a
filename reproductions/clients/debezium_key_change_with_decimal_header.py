"""Exits 1 if a key change across partitions loses a row with an omitted value, because its header has a decimal key in base64.

The events have schemas, and header.converter is JsonConverter without schemas. With --control the header has a number, as with the default converter.
"""
import base64, json, sys
from harness import *
from clients_support import *

ROW_FIELDS = [{"field": "id", "type": "bytes", "name": "org.apache.kafka.connect.data.Decimal", "parameters": {"scale": "0"}}, {"field": "note"}]


def encode_decimal(number):
    return base64.b64encode(bytes([number])).decode()


def format_key(row_id):
    return json.dumps({"schema": {"fields": ROW_FIELDS[:1]}, "payload": {"id": encode_decimal(row_id)}})


def format_header(row_id):
    return json.dumps({"id": row_id if IS_CONTROL else encode_decimal(row_id)})


def encode_event(operation, row_id, note, lsn):
    member = "before" if operation == "d" else "after"
    return json.dumps({"schema": {"fields": [{"field": name, "fields": ROW_FIELDS} for name in ("before", "after")]},
                       "payload": {"op": operation, member: {"id": encode_decimal(row_id), "note": note}, "source": {"lsn": lsn}}})


with exit_on_setup_failure(), KafkaBroker(17668) as broker, Cluster("key_change_with_decimal", 17660, workers=1) as cluster:
    broker.run_command("create", "orders", 2)
    broker.send_records("orders", [(format_key(1), encode_event("c", 1, "large", 10)),
                                   (format_key(1), encode_event("d", 1, "", 20), "__debezium.newkey", format_header(2))])
    broker.send_records("orders", [(format_key(2), encode_event("c", 2, "__debezium_unavailable_value", 20), "__debezium.oldkey", format_header(1))], 1)
    cluster.run_sql(f"CREATE TABLE orders (id numeric(10) PRIMARY KEY, note text) WITH ({broker.format_options('orders')}, envelope = 'debezium')")
    assert wait_until(lambda: cluster.run_sql("SELECT sum(next_offset) FROM termflow.kafka_partitions") == [(3,)], 60)
    actual = cluster.run_sql("TABLE orders")
    errors = cluster.run_sql("SELECT kind FROM termflow.kafka_errors")
    print(f"expected=[(2, 'large')] {actual=} {errors=}")
sys.exit(actual != [(2, "large")] or bool(errors))
