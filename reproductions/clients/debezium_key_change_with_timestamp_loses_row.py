"""Exits 1 if a key change across partitions loses a row with an omitted value, because the key has a timestamp in microseconds.

The events have schemas, in JSON and in Avro, but Kafka Connect's default header converter writes none. With --control the timestamp is in milliseconds.
"""
import json, sys
from harness import *
from clients_support import *

TYPE_NAME, CREATED_AT = ("io.debezium.time.Timestamp", 1_700_000_000_000) if IS_CONTROL else ("io.debezium.time.MicroTimestamp", 1_700_000_000_000_000)
ROW_FIELDS = [{"field": "id"}, {"field": "created_at", "name": TYPE_NAME}, {"field": "note"}]
AVRO_ROW = {"type": "record", "name": "Value", "fields": [
    {"name": "id", "type": "int"}, {"name": "created_at", "type": {"type": "long", "connect.name": TYPE_NAME}}, {"name": "note", "type": "string"}]}
AVRO_EVENT = {"type": "record", "name": "Envelope", "fields": [
    {"name": "before", "type": ["null", AVRO_ROW]}, {"name": "after", "type": ["null", "Value"]}, {"name": "op", "type": "string"},
    {"name": "source", "type": {"type": "record", "name": "Source", "fields": [{"name": "lsn", "type": "long"}]}}]}
EXPECTED = [(2, "2023-11-14 22:13:20", "large")]


def format_key(row_id):
    return json.dumps({"id": row_id, "created_at": CREATED_AT})


def encode_event(record_format, operation, row_id, note, lsn):
    if record_format == "avro":
        row = [1, row_id, CREATED_AT, note]
        return encode_avro(1, *(row + [0] if operation == "d" else [0] + row), operation, lsn)
    member = "before" if operation == "d" else "after"
    return json.dumps({"schema": {"fields": [{"field": name, "fields": ROW_FIELDS} for name in ("before", "after")]},
                       "payload": {"op": operation, member: {"id": row_id, "created_at": CREATED_AT, "note": note}, "source": {"lsn": lsn}}})


with exit_on_setup_failure(), KafkaBroker(17668) as broker, Cluster("key_change_with_timestamp", 17660, workers=1) as cluster:
    for topic, options in (("json", ""), ("avro", f", schema_registry_url = '{SchemaRegistry({1: AVRO_EVENT}).url}'")):
        broker.run_command("create", topic, 2)
        broker.send_records(topic, [(format_key(1), encode_event(topic, "c", 1, "large", 10)),
                                    (format_key(1), encode_event(topic, "d", 1, "", 20), "__debezium.newkey", format_key(2))])
        broker.send_records(topic, [(format_key(2), encode_event(topic, "c", 2, "__debezium_unavailable_value", 20), "__debezium.oldkey", format_key(1))], 1)
        cluster.run_sql(f"CREATE TABLE {topic}_orders (id int, created_at timestamp, note text, PRIMARY KEY (id, created_at)) "
                        f"WITH ({broker.format_options(topic, topic)}{options}, envelope = 'debezium')")
    assert wait_until(lambda: cluster.run_sql("SELECT sum(next_offset) FROM termflow.kafka_partitions") == [(6,)], 60)
    actual = [cluster.run_sql(f"SELECT id, created_at::text, note FROM {topic}_orders") for topic in ("json", "avro")]
    errors = cluster.run_sql("SELECT table_name, kind FROM termflow.kafka_errors")
    print(f"expected={EXPECTED} {actual=} {errors=}")
sys.exit(actual != [EXPECTED, EXPECTED] or bool(errors))
