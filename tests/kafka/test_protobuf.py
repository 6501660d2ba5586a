"""Protobuf records are decoded with the descriptors of a schema registry."""

import base64
import datetime
import decimal
import http.server
import json
import struct
import threading
import uuid
from typing import Any

import pytest

from clients_support import encode_avro, wait_for_offset, wait_for_stop
from kafka.tables import create_table, list_errors, run_backup_command, wait_for_ids, wait_for_rows

# The values of FieldDescriptorProto.Type.
DOUBLE, FLOAT, UINT64, INT32, BOOL, STRING, MESSAGE, BYTES, ENUM, SINT64 = 1, 2, 4, 5, 8, 9, 11, 12, 14, 18


def encode_varint(number: int) -> bytes:
    number &= 2**64 - 1
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + encode_varint(number >> 7)


def encode_field(number: int, value: int | float | str | bytes) -> bytes:
    if isinstance(value, int):
        return encode_varint(number << 3) + encode_varint(value)
    if isinstance(value, float):
        return encode_varint(number << 3 | 1) + struct.pack("<d", value)
    data = value.encode() if isinstance(value, str) else value
    return encode_varint(number << 3 | 2) + encode_varint(len(data)) + data


def encode_message(*values: int | float | str | bytes | None) -> bytes:
    """Numbers the fields from 1, and omits None."""
    return b"".join(encode_field(index + 1, value) for index, value in enumerate(values) if value is not None)


def define_field(name: str, field_type: int, type_name: str | None = None, is_repeated: bool = False) -> bytes:
    return encode_message(name, None, None, 3 if is_repeated else 1, field_type, type_name)


def define_message(name: str, *fields: bytes, nested: bytes | None = None) -> bytes:
    numbered = (encode_field(2, field + encode_field(3, index + 1)) for index, field in enumerate(fields))
    return encode_message(name, None, nested) + b"".join(numbered)


def define_file(*messages: bytes, imports: tuple[str, ...] = (), extra: bytes = b"", **members: Any) -> dict[str, Any]:
    parts = [*(encode_field(3, name) for name in imports), *(encode_field(4, message) for message in messages)]
    descriptor = encode_message("default") + encode_field(12, "proto3") + b"".join(parts) + extra
    return {"schemaType": "PROTOBUF", "schema": base64.b64encode(descriptor).decode(), **members}


def frame_message(schema_id: int, data: bytes, indexes: tuple[int, ...] = ()) -> bytes:
    return b"\0" + schema_id.to_bytes(4, "big") + bytes(2 * number for number in (len(indexes), *indexes)) + data


@pytest.fixture
def registry(exit_stack):
    """Returns the responses by path, and the table option. Like a registry, it sends descriptors only on request."""
    responses: dict[str, dict[str, Any]] = {}

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            path, _, query = self.path.partition("?")
            response = responses.get(path)
            if response and "schemaType" in response and "format=serialized" not in query.split("&"):
                response = {**response, "schema": 'syntax = "proto3";'}
            self.send_response(200 if response else 404)
            self.end_headers()
            self.wfile.write(json.dumps(response or {"error_code": 40403}).encode())

    server = exit_stack.enter_context(http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler))
    threading.Thread(target=server.serve_forever, daemon=True).start()
    exit_stack.callback(server.shutdown)
    return responses, f"schema_registry_url = 'http://127.0.0.1:{server.server_port}'"


def test_fields_fill_columns_of_their_types(cluster, kafka, create_topic, registry):
    responses, option = registry
    point = define_message("Point", define_field("lat", DOUBLE))
    responses["/subjects/point/versions/1"] = define_file(point)
    map_entry = define_message("TagsEntry", define_field("key", STRING), define_field("value", INT32))
    reading = define_message(
        "Reading",
        define_field("deviceId", INT32),
        define_field("counter", UINT64),
        define_field("delta", SINT64),
        define_field("name", STRING),
        define_field("is_moving", BOOL),
        define_field("frame", BYTES),
        define_field("state", ENUM, "State"),
        define_field("samples", INT32, is_repeated=True),
        define_field("gps", MESSAGE, "Point"),
        define_field("sent_at", MESSAGE, ".google.protobuf.Timestamp"),
        define_field("uptime", MESSAGE, ".google.protobuf.Duration"),
        define_field("level", MESSAGE, ".google.protobuf.Int32Value"),
        define_field("tags", MESSAGE, "TagsEntry", is_repeated=True),
        define_field("odometer", FLOAT),
        nested=map_entry + encode_field(7, encode_field(7, 1)),
    )
    states = encode_message("State", encode_message("IDLE", 0)) + encode_field(2, encode_message("DRIVING", 1))
    responses["/schemas/ids/1"] = define_file(
        reading,
        imports=(
            "geo/point.proto",
            *(f"google/protobuf/{name}.proto" for name in ("timestamp", "duration", "wrappers")),
        ),
        extra=encode_field(5, states),
        references=[{"name": "geo/point.proto", "subject": "point", "version": 1}],
    )
    scalars = (-1, 2**64 - 1, 3, "é\n", 1, b"\0\xff", 1)
    times = (encode_message(1_700_000_000, 5000), encode_message(-90, -500_000_000))
    full = encode_message(*scalars, b"\x01\x02", encode_message(1.5), *times, b"", encode_message("a", 7))
    full += encode_varint(14 << 3 | 5) + struct.pack("<f", 2**40)
    topic = create_topic()
    kafka.send_records(topic, [frame_message(1, data) for data in (full, b"", encode_field(1, 1) + encode_field(7, 9))])
    columns = """deviceId int, counter numeric(20), delta bigint, name text, is_moving boolean, frame bytea, state text,
        samples int[], gps jsonb, sent_at timestamptz, uptime interval, level int, tags jsonb, odometer bigint"""
    create_table(cluster, kafka, topic, columns, option, record_format="protobuf")
    sent_at = datetime.datetime(2023, 11, 14, 22, 13, 20, 5, datetime.UTC)
    expected_scalars = (-1, decimal.Decimal(2**64 - 1), -2, "é\n", True, b"\0\xff", "DRIVING")
    expected = [
        (*expected_scalars, [1, 2], {"lat": 1.5}, sent_at, datetime.timedelta(seconds=-90.5), 0, {"a": 7}, 2**40),
        (0, 0, 0, "", False, b"", "IDLE", [], None, None, None, None, {}, 0),
        (1, 0, 0, "", False, b"", "9", [], None, None, None, None, {}, 0),
    ]
    wait_for_rows(cluster, "TABLE t ORDER BY 1", expected)


def test_framing_selects_the_schema_and_the_message_type(cluster, kafka, create_topic, registry):
    responses, option = registry
    guid = uuid.uuid4()
    inner = define_message("Inner", define_field("name", STRING), define_field("id", INT32))
    schema = define_file(define_message("First", define_field("id", INT32)), define_message("Outer", nested=inner))
    responses["/schemas/ids/1"] = responses[f"/schemas/guids/{guid}"] = schema
    topic = create_topic()
    records = [
        frame_message(1, encode_message(1)),
        frame_message(1, encode_message("a", 2), (1, 0)),
        (None, encode_message(3), "__value_schema_id", b"\1" + guid.bytes + b"\0"),
    ]
    kafka.send_records(topic, records)
    columns = "payload jsonb METADATA FROM 'value', id int GENERATED ALWAYS AS ((payload ->> 'id')::int)"
    create_table(cluster, kafka, topic, columns, option, record_format="protobuf")
    wait_for_rows(cluster, "TABLE t ORDER BY id", [({"id": 1}, 1), ({"name": "a", "id": 2}, 2), ({"id": 3}, 3)])


def test_malformed_records_are_reported(cluster, kafka, create_topic, registry):
    responses, option = registry
    fields = (define_field("id", INT32), define_field("name", STRING), define_field("gps", MESSAGE, ".other.Missing"))
    responses["/schemas/ids/1"] = define_file(define_message("Row", *fields), imports=("other.proto",))
    responses["/schemas/ids/2"] = {"schema": '"string"'}
    responses["/schemas/ids/3"] = {"schemaType": "PROTOBUF", "schema": "message Row {}"}
    malformed = [
        b"no framing",
        frame_message(1, b"")[:5],
        frame_message(1, encode_message(1), (5,)),
        frame_message(1, encode_message(1, "truncated")[:-1]),
        frame_message(1, encode_message("another wire type")),
        frame_message(1, encode_message(1, b"\xff")),
        frame_message(1, encode_message(1, "a", encode_message(1.5))),
        frame_message(1, encode_message(1) + encode_varint(9 << 3 | 4) + encode_field(1, 2)),
        frame_message(1, encode_message(1, "x" * (1 << 20))),
        frame_message(2, b""),
        frame_message(3, b""),
    ]
    topic = create_topic()
    kafka.send_records(topic, [*malformed, frame_message(1, encode_message(7) + encode_field(9, "ignored"))])
    create_table(cluster, kafka, topic, "id int, name text, gps jsonb", f"{option}, on_error = 'skip'", "t", "protobuf")
    wait_for_ids(cluster, [7])
    assert sorted(list_errors(cluster)) == [("MALFORMED", offset, offset + 1) for offset in range(len(malformed))]


def test_tombstone_with_a_protobuf_key_deletes_its_row(cluster, kafka, create_topic, registry):
    responses, option = registry
    responses["/schemas/ids/1"] = define_file(define_message("Row", define_field("id", INT32)))
    messages = [frame_message(1, data) for data in (b"", encode_message(1))]
    topic = create_topic()
    kafka.send_records(topic, [*((message, message) for message in messages), (messages[0], None)])
    create_table(cluster, kafka, topic, "id int PRIMARY KEY", option, record_format="protobuf")
    wait_for_offset(cluster, "t", 3)
    assert cluster.run_sql("TABLE t") == [(1,)]


def test_renamed_field_stops_a_restored_table_until_it_has_an_alias(cluster, kafka, create_topic, registry, tmp_path):
    responses, option = registry
    first, second = (
        define_file(define_message("Row", define_field("id", INT32), define_field(name, INT32)))
        for name in ("price", "cost")
    )
    responses["/schemas/ids/1"] = first
    topic = create_topic()
    kafka.send_records(topic, [frame_message(1, encode_message(1, 10))])
    create_table(cluster, kafka, topic, "id int, price int", option, record_format="protobuf")
    wait_for_ids(cluster, [1])
    run_backup_command(cluster, "backup", tmp_path / "backup")
    cluster.drop_all_objects()
    run_backup_command(cluster, "restore", tmp_path / "backup")
    kafka.send_records(topic, [frame_message(2, encode_message(2, 20)), frame_message(1, encode_message(3, 30))])
    assert "has no schema" in wait_for_stop(cluster, "t")
    responses["/schemas/ids/2"] = second
    wait_for_rows(cluster, "SELECT stop_error LIKE '%renamed or dropped%' FROM termflow.kafka_partitions", [(True,)])
    cluster.run_sql("ALTER TABLE t SET (field_aliases = 'price = cost')")
    wait_for_rows(cluster, "TABLE t ORDER BY id", [(1, 10), (2, 20), (3, 30)])


def test_binary_key_that_resembles_a_schema_id_deletes_its_row(cluster, kafka, create_topic, registry):
    responses, option = registry
    responses["/schemas/ids/1"] = define_file(define_message("Row", define_field("id", INT32)))
    keys = [number.to_bytes(8, "big") for number in range(2)]
    topic = create_topic()
    kafka.send_records(topic, [*((key, frame_message(1, encode_message(7))) for key in keys), (keys[0], None)])
    create_table(cluster, kafka, topic, "device bytea METADATA FROM 'key' PRIMARY KEY, id int", option, "t", "protobuf")
    wait_for_offset(cluster, "t", 3)
    assert cluster.run_sql("TABLE t") == [(keys[1], 7)]


@pytest.mark.parametrize("record_format", ["protobuf", "avro"])
def test_alias_changes_no_whole_key_or_value(cluster, kafka, create_topic, registry, record_format):
    responses, option = registry
    for schema_id, name in [(1, "price"), (2, "cost")]:
        avro_schema = {"type": "record", "name": "Row", "fields": [{"name": name, "type": "int"}]}
        responses[f"/schemas/ids/{schema_id}"] = {
            "protobuf": define_file(define_message("Row", define_field(name, INT32))),
            "avro": {"schema": json.dumps(avro_schema)},
        }[record_format]

    def encode_row(schema_id: int, number: int) -> bytes:
        if record_format == "avro":
            return encode_avro(schema_id, number)
        return frame_message(schema_id, encode_message(number))

    topic = create_topic()
    kafka.send_records(topic, [(encode_row(2, key), encode_row(1, 10)) for key in (1, 2)])
    columns = "device jsonb METADATA FROM 'key' PRIMARY KEY, price int, payload jsonb METADATA FROM 'value'"
    create_table(cluster, kafka, topic, columns, option, record_format=record_format)
    wait_for_offset(cluster, "t", 2)
    cluster.run_sql("ALTER TABLE t SET (field_aliases = 'price = cost')")
    kafka.send_records(topic, [(encode_row(2, 1), encode_row(2, 20)), (encode_row(2, 2), None)])
    wait_for_offset(cluster, "t", 4)
    assert cluster.run_sql("TABLE t") == [({"cost": 1}, 20, {"cost": 20})]
