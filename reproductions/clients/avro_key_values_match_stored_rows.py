"""Exits 1 if the key of an Avro event differs from that of the row to which it refers.

A key change's header has a decimal in base64, as JsonConverter writes it. A float must give a numeric or text column
its shortest decimal, as in earlier releases, and an integer column all digits. With --control the header has a number.
"""
import base64, json, struct, sys
from decimal import Decimal
from harness import *
from clients_support import *


def create_record_type(name, **field_types):
    return {"type": "record", "name": name, "fields": [{"name": field, "type": field_type} for field, field_type in field_types.items()]}


ROW = create_record_type("Row", id={"type": "bytes", "logicalType": "decimal", "precision": 10, "scale": 1}, note="string")
SCHEMAS = {1: create_record_type("Envelope", op="string", before=["null", ROW], after=["null", "Row"], source=create_record_type("Source", lsn="long")),
           2: create_record_type("Reading", id="float", label="float", total="float")}


def encode_event(operation, unscaled_id, note, lsn):
    row = (1, chr(unscaled_id), note)
    return encode_avro(1, operation, *((*row, 0) if operation == "d" else (0, *row)), lsn)


def format_header(unscaled_id):
    return json.dumps({"id": unscaled_id / 10 if IS_CONTROL else base64.b64encode(bytes([unscaled_id])).decode()})


with exit_on_setup_failure(), KafkaBroker(17668) as broker, Cluster("avro_key_values", 17660, workers=1) as cluster:
    registry_option = f"schema_registry_url = '{SchemaRegistry(SCHEMAS).url}'"
    broker.run_command("create", "orders", 2)
    broker.run_command("create", "readings", 1)
    broker.send_records("orders", [encode_event("c", 15, "large", 10), (None, encode_event("d", 15, "", 20), "__debezium.newkey", format_header(25))])
    broker.send_records("orders", [(None, encode_event("c", 25, "__debezium_unavailable_value", 20), "__debezium.oldkey", format_header(15))], 1)
    broker.send_records("readings", [encode_avro(2) + struct.pack("<f", 2 ** 30) * 3])
    cluster.run_sql(f"CREATE TABLE orders (id numeric(10, 1) PRIMARY KEY, note text) WITH ({broker.format_options('orders', 'avro')}, "
                    f"envelope = 'debezium', {registry_option})")
    cluster.run_sql(f"CREATE TABLE readings (id numeric, label text, total bigint) WITH ({broker.format_options('readings', 'avro')}, {registry_option})")
    assert wait_until(lambda: cluster.run_sql("SELECT sum(next_offset) FROM termflow.kafka_partitions") == [(4,)], 60)
    actual = cluster.run_sql("TABLE orders") + cluster.run_sql("TABLE readings") + cluster.run_sql("SELECT kind, message FROM termflow.kafka_errors")
expected = [(Decimal("2.5"), "large"), (1073741800, "1.0737418E9", 2 ** 30)]
print(f"{expected=} {actual=}")
sys.exit(actual != expected)
