"""Exits 1 if a key change across partitions loses a row with an omitted value, because a temporal key field fills a bigint column.

With --control the schema gives the field no temporal type.
"""
import json, sys
from harness import *
from clients_support import *

CREATED_AT = 1_700_000_000_123_456_789
ROW_FIELDS = [{"field": "id"}, {"field": "created_at", "type": "int64", **({} if IS_CONTROL else {"name": "io.debezium.time.NanoTimestamp"})}, {"field": "note"}]
EXPECTED = [(2, CREATED_AT, "large")]


def format_key(row_id):
    return json.dumps({"id": row_id, "created_at": CREATED_AT})


def encode_event(operation, row_id, note, lsn):
    member = "before" if operation == "d" else "after"
    return json.dumps({"schema": {"fields": [{"field": name, "fields": ROW_FIELDS} for name in ("before", "after")]},
                       "payload": {"op": operation, member: {"id": row_id, "created_at": CREATED_AT, "note": note}, "source": {"lsn": lsn}}})


with exit_on_setup_failure(), KafkaBroker(17668) as broker, Cluster("key_change_with_bigint", 17660, workers=1) as cluster:
    broker.run_command("create", "orders", 2)
    broker.send_records("orders", [(format_key(1), encode_event("c", 1, "large", 10)),
                                   (format_key(1), encode_event("d", 1, "", 20), "__debezium.newkey", format_key(2))])
    broker.send_records("orders", [(format_key(2), encode_event("c", 2, "__debezium_unavailable_value", 20), "__debezium.oldkey", format_key(1))], 1)
    cluster.run_sql("CREATE TABLE orders (id int, created_at bigint, note text, PRIMARY KEY (id, created_at)) "
                    f"WITH ({broker.format_options('orders')}, envelope = 'debezium')")
    assert wait_until(lambda: cluster.run_sql("SELECT sum(next_offset) FROM termflow.kafka_partitions") == [(3,)], 60)
    actual = cluster.run_sql("TABLE orders")
    errors = cluster.run_sql("SELECT kind, message FROM termflow.kafka_errors")
    print(f"expected={EXPECTED} {actual=} {errors=}")
sys.exit(actual != EXPECTED or bool(errors))
