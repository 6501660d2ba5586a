"""METADATA FROM 'value' stores a whole record in one column."""

import json

import psycopg
import pytest

from clients_support import SchemaRegistry, encode_avro, wait_for_stop
from kafka.tables import create_table, list_errors, wait_for_rows

POSITION = "position bigint METADATA FROM 'offset'"
PAYLOAD = "payload jsonb METADATA FROM 'value'"


def test_jsonb_column_takes_any_document(cluster, kafka, create_topic):
    topic = create_topic()
    documents = [{"payload": 1, "gps": {"lat": 1.5}}, [1, {"a": None}], "text", 7, {}]
    kafka.send_records(topic, [*map(json.dumps, documents), "{broken", ("key", None), "true"])
    create_table(cluster, kafka, topic, f"{POSITION}, {PAYLOAD}", "on_error = 'skip'")
    wait_for_rows(cluster, "TABLE t ORDER BY position", [*enumerate(documents), (7, True)])
    assert list_errors(cluster) == [("MALFORMED", 5, 6)]


def test_members_are_optional_beside_the_whole_value(cluster, kafka, create_topic):
    topic = create_topic()
    kafka.send_records(topic, ['{"id": 1, "a": 2}', '{"a": 3}', "[]"])
    create_table(cluster, kafka, topic, f"id int, {PAYLOAD}")
    assert "offset 2 (MALFORMED): invalid JSON: expected an object" in wait_for_stop(cluster, "t")
    assert cluster.run_sql("TABLE t ORDER BY id") == [(1, {"id": 1, "a": 2}), (None, {"a": 3})]


def test_bytea_column_takes_any_bytes(cluster, kafka, create_topic):
    topic = create_topic()
    values = {"a": bytes(range(256)), "b": b"", "c": rb"\x41", "d": b"\xfe" * (3 << 20)}
    kafka.send_records(topic, [("deleted", b"1"), ("a", b"replaced"), *values.items(), ("deleted", None)])
    with pytest.raises(psycopg.errors.InvalidTableDefinition):
        create_table(cluster, kafka, topic, "id int", record_format="bytes")
    columns = "device text METADATA FROM 'key' PRIMARY KEY, payload bytea NOT NULL METADATA FROM 'value'"
    create_table(cluster, kafka, topic, columns, record_format="bytes")
    wait_for_rows(cluster, "TABLE t ORDER BY device", list(values.items()))


def test_avro_value_is_stored_decoded_and_raw(cluster, kafka, create_topic):
    topic = create_topic()
    decimal = {"type": "bytes", "logicalType": "decimal", "precision": 8, "scale": 0}
    fields = [{"name": "id", "type": "int"}, {"name": "price", "type": decimal}]
    registry = SchemaRegistry({1: {"type": "record", "name": "Row", "fields": fields}})
    valid, without_digits = encode_avro(1, 1, "A"), encode_avro(1, 2, "")
    kafka.send_records(topic, [valid, without_digits])
    columns = f"{PAYLOAD}, raw bytea METADATA FROM 'value'"
    create_table(cluster, kafka, topic, columns, f"schema_registry_url = '{registry.url}'", record_format="avro")
    assert 'offset 1 (MALFORMED): invalid Avro record: field "price"' in wait_for_stop(cluster, "t")
    assert cluster.run_sql("TABLE t") == [({"id": 1, "price": 65}, valid)]
