"""Exits 1 if a key change across partitions loses a row with an omitted value, because its header is not converted like its row.

One key has a column named "schema" and a timestamp. The other is an Avro decimal, which a JsonConverter without schemas puts
into the header in base64. With --control the column is named "tenant", and the header has a number.
"""
import base64, json, sys
from harness import *
from clients_support import *

COLUMN = "tenant" if IS_CONTROL else "schema"
FIELDS = [{"field": COLUMN}, {"field": "at", "type": "int64", "name": "io.debezium.time.MicroTimestamp"}, {"field": "note"}]
AVRO_FIELDS = [{"name": "id", "type": {"type": "bytes", "logicalType": "decimal", "precision": 10, "scale": 0}}, {"name": "note", "type": "string"}]
AVRO_EVENT = {"type": "record", "name": "Envelope", "fields": [
    {"name": "before", "type": ["null", {"type": "record", "name": "Value", "fields": AVRO_FIELDS}]}, {"name": "after", "type": ["null", "Value"]},
    {"name": "source", "type": {"type": "record", "name": "Source", "fields": [{"name": "lsn", "type": "long"}]}}, {"name": "op", "type": "string"}]}


def create_key(row_id):
    return {COLUMN: "a", "at": 1_700_000_000_000_000 + row_id}


def encode_json_record(operation, row_id, note, lsn):
    payload = {"op": operation, "before" if operation == "d" else "after": {**create_key(row_id), "note": note}, "source": {"lsn": lsn}}
    return (json.dumps({"schema": {"fields": FIELDS[:2]}, "payload": create_key(row_id)}),
            json.dumps({"schema": {"fields": [{"field": name, "fields": FIELDS} for name in ("before", "after")]}, "payload": payload}))


def encode_avro_record(operation, row_id, note, lsn):
    rows = (1, chr(row_id), note, 0) if operation == "d" else (0, 1, chr(row_id), note)
    return encode_avro(2, chr(row_id)), encode_avro(1, *rows, lsn, operation)


def check_table(table, columns, options, encode_record, create_header):
    broker.run_command("create", table, 2)
    broker.send_records(table, [encode_record("c", 1, "large", 10), (*encode_record("d", 1, "", 20), "__debezium.newkey", json.dumps(create_header(2)))])
    broker.send_records(table, [(*encode_record("c", 2, "__debezium_unavailable_value", 20), "__debezium.oldkey", json.dumps(create_header(1)))], 1)
    cluster.run_sql(f"CREATE TABLE {table} ({columns}, note text) WITH ({options}, envelope = 'debezium')")
    assert wait_until(lambda: cluster.run_sql(f"SELECT sum(next_offset) FROM termflow.kafka_partitions WHERE table_name = '{table}'") == [(3,)], 60)
    actual = cluster.run_sql(f"SELECT note FROM {table}")
    print(f"{table}: expected=[('large',)] {actual=}")
    return actual == [("large",)]


with exit_on_setup_failure(), KafkaBroker(17668) as broker, Cluster("key_change_headers", 17660, workers=1) as cluster:
    registry = SchemaRegistry({1: AVRO_EVENT, 2: {"type": "record", "name": "Key", "fields": AVRO_FIELDS[:1]}})
    results = [
        check_table("audits", f'"{COLUMN}" text, at timestamp, PRIMARY KEY ("{COLUMN}", at)', broker.format_options("audits"), encode_json_record, create_key),
        check_table("orders", "id numeric(10) PRIMARY KEY", f"{broker.format_options('orders', 'avro')}, schema_registry_url = '{registry.url}'",
                    encode_avro_record, lambda row_id: {"id": row_id if IS_CONTROL else base64.b64encode(bytes([row_id])).decode()})]
sys.exit(not all(results))
