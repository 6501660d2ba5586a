"""A value is stored as its source meant it, or the table stops."""

import http.server
import json
import threading
import uuid
from datetime import datetime

import psycopg
import pytest

from clients_support import SchemaRegistry, encode_avro, wait_for_offset, wait_for_stop
from harness import wait_until
from kafka.tables import create_table, list_errors, wait_for_ids, wait_for_rows, wait_until_running

DEBEZIUM = "envelope = 'debezium'"
DECIMAL = {"type": "bytes", "logicalType": "decimal", "precision": 8, "scale": 2}


def format_event(lsn, **row):
    event = {"op": "c", "after": row, "source": {"lsn": lsn, "ts_ms": 1_700_000_000_000}}
    return json.dumps({"id": row["id"]}), json.dumps(event)


def create_schema(name="Row", **fields):
    return {"type": "record", "name": name, "fields": [{"name": field, "type": kind} for field, kind in fields.items()]}


def create_avro_table(cluster, kafka, topic, url, columns):
    create_table(cluster, kafka, topic, columns, f"schema_registry_url = '{url}'", record_format="avro")


def start_registry(exit_stack, responses):
    """Serves responses by path and query. Any other request is for a missing subject."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            response = responses.get(self.path)
            self.send_response(200 if response else 404)
            self.end_headers()
            body = {**response, "schema": json.dumps(response["schema"])} if response else {"error_code": 40401}
            self.wfile.write(json.dumps(body).encode())

    server = exit_stack.enter_context(http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler))
    threading.Thread(target=server.serve_forever, daemon=True).start()
    exit_stack.callback(server.shutdown)
    return f"http://127.0.0.1:{server.server_port}"


def test_each_timestamp_column_has_its_declared_unit(cluster, kafka, create_topic):
    topic = create_topic()
    numbers = [(1_709_294_000_000, 1_709_294_000_000), (170_856_000_000_000, 32_503_593_600_000)]
    numbers.append((-218_073_600_000_000, -62_135_596_800_000))
    kafka.send_records(
        topic,
        [
            format_event(n, id=n, born=born, due=due, seen=1_709_294_400_000_001)
            for n, (born, due) in enumerate(numbers)
        ],
    )
    columns = "id int PRIMARY KEY, born timestamp(0), due timestamp(3), seen timestamp"
    for units in ("microseconds", "microseconds, due = milliseconds", "other = seconds", "id = seconds", "days"):
        with pytest.raises(psycopg.errors.InvalidParameterValue):
            create_table(cluster, kafka, topic, columns, f"{DEBEZIUM}, timestamp_unit = '{units}'")
    units = "microseconds, born = microseconds, due = milliseconds"
    create_table(cluster, kafka, topic, columns, f"{DEBEZIUM}, timestamp_unit = '{units}'")
    expected = [
        ("1970-01-20 18:48:14", "2024-03-01 11:53:20"),
        ("1975-06-01 12:00:00", "2999-12-31 00:00:00"),
        ("1963-02-03 00:00:00", "0001-01-01 00:00:00"),
    ]
    query = "SELECT born::text, due::text FROM t WHERE seen = '2024-03-01 12:00:00.000001' ORDER BY id"
    wait_for_rows(cluster, query, expected)
    assert list_errors(cluster) == []


def test_declared_units_cover_distant_years(cluster, kafka, create_topic):
    topic = create_topic()
    rows = [
        ("1990-05-06 00:00:00", "9999-12-31 23:59:59"),
        ("1950-01-01 00:00:00", "0001-01-01 00:00:00"),
        ("1963-02-03 00:00:00", "1900-01-01 00:00:00"),
    ]
    seconds = [[int(datetime.fromisoformat(f"{text}+00:00").timestamp()) for text in row] for row in rows]
    events = [format_event(n, id=n, born=born * 10**6, due=due * 1000) for n, (born, due) in enumerate(seconds)]
    kafka.send_records(topic, events)
    options = f"{DEBEZIUM}, timestamp_unit = 'born = microseconds, due = milliseconds'"
    create_table(cluster, kafka, topic, "id int PRIMARY KEY, born timestamp(0), due timestamp(0)", options)
    wait_for_rows(cluster, "SELECT born::text, due::text FROM t ORDER BY id", rows)
    assert list_errors(cluster) == []


def test_stored_table_stops_at_an_ambiguous_number(start_cluster, third_release, kafka, create_topic):
    cluster, topic = start_cluster(workers=1, release=third_release), create_topic()
    options = f"{DEBEZIUM}, timestamp_unit = 'microseconds'"
    create_table(cluster, kafka, topic, "id int PRIMARY KEY, born timestamp(0)", options)
    kafka.send_records(topic, [format_event(1, id=1, born=1_709_294_400_000_000)])
    wait_for_ids(cluster, [1])
    cluster.restart()
    cluster.run_sql("ALTER TABLE t SET (on_error = 'stop')")
    kafka.send_records(topic, [format_event(2, id=2, born=1_709_294_000_000)])
    assert "the unit of the timestamp 1709294000000 is unknown" in wait_for_stop(cluster, "t")
    cluster.run_sql("ALTER TABLE t SET (timestamp_unit = 'born = microseconds')")
    wait_for_rows(cluster, "SELECT born::text FROM t ORDER BY id", [("2024-03-01 12:00:00",), ("1970-01-20 18:48:14",)])


def test_seconds_stop_a_table_without_a_unit(cluster, kafka, create_topic):
    topic = create_topic()
    kafka.send_records(topic, ['{"seen": 1709294400}'])
    create_table(cluster, kafka, topic, "seen timestamp")
    assert "timestamp_unit" in wait_for_stop(cluster, "t")
    cluster.run_sql("ALTER TABLE t SET (timestamp_unit = 'seconds')")
    wait_for_rows(cluster, "SELECT seen::text FROM t", [("2024-03-01 12:00:00",)])


def test_renamed_source_column_stops_the_table(cluster, kafka, create_topic):
    topic = create_topic(2)
    create_table(cluster, kafka, topic, "id int PRIMARY KEY, price int, note text", f"{DEBEZIUM}, on_error = 'stop'")
    kafka.send_records(topic, [format_event(20, id=2, price=20, note="added")])
    wait_for_ids(cluster, [2])
    # The other partition lags behind the addition of note. The new session knows the stored members.
    cluster.run_sql("ALTER TABLE t RESUME")
    kafka.send_records(topic, [format_event(10, id=1, price=10), format_event(30, id=3, cost=30, note="renamed")], 1)
    assert 'column "price" would be NULL' in wait_for_stop(cluster, "t")
    wait_for_ids(cluster, [1, 2])
    cluster.run_sql("ALTER TABLE t SET (field_aliases = 'price = cost')")
    wait_for_rows(cluster, "SELECT price FROM t ORDER BY id", [(10,), (20,), (30,)])
    wait_until_running(cluster)


@pytest.mark.parametrize("is_reversed", [False, True])
def test_new_table_needs_both_names_of_a_renamed_column(cluster, kafka, create_topic, is_reversed):
    """In the reversed order, the partition with the earlier row lags."""
    topic, events = create_topic(2), [format_event(10, id=1, price=10), format_event(20, id=2, cost=20)]
    first, second = reversed(events) if is_reversed else events
    kafka.send_records(topic, [first], 0)
    create_table(cluster, kafka, topic, "id int PRIMARY KEY, cost int", DEBEZIUM)
    wait_for_rows(cluster, "SELECT count(*) FROM t", [(1,)])
    kafka.send_records(topic, [second], 1)
    assert wait_until(lambda: "can be a rename" in wait_for_stop(cluster, "t"), 30)
    for aliases in ("price = cost", "cost", "cost = price, id = price"):
        with pytest.raises(psycopg.errors.InvalidParameterValue):
            cluster.run_sql(f"ALTER TABLE t SET (field_aliases = '{aliases}')")
    cluster.run_sql("DROP TABLE t")
    create_table(cluster, kafka, topic, "id int PRIMARY KEY, cost int", f"{DEBEZIUM}, field_aliases = 'cost = price'")
    wait_for_rows(cluster, "TABLE t ORDER BY id", [(1, 10), (2, 20)])


@pytest.mark.parametrize("record_format", ["json", "avro"])
@pytest.mark.parametrize("is_reversed", [False, True])
def test_source_column_with_a_default_stops_the_table(cluster, kafka, create_topic, record_format, is_reversed):
    rows = [{"id": 1}, {"id": 2, "note": "optional", "status": "new"}]
    fields = [{"field": "note", "optional": True}, {"field": "status", "optional": True, "default": "new"}]
    schema = {"fields": [{"field": "after", "fields": fields}]}
    events = [
        json.dumps({"schema": schema, "payload": {"op": "c", "after": row, "source": {"lsn": row["id"]}}})
        for row in rows
    ]
    options = DEBEZIUM
    if record_format == "avro":
        new_row = create_schema(id="int", note=["null", "string"], status=["string", "null"])
        new_row["fields"][2]["default"] = "new"
        schemas = {
            schema_id: create_schema("Envelope", op="string", after=row, source=create_schema("Source", lsn="long"))
            for schema_id, row in ((1, create_schema(id="int")), (2, new_row))
        }
        options += f", schema_registry_url = '{SchemaRegistry(schemas).url}'"
        events = [encode_avro(1, "c", 1, 1), encode_avro(2, "c", 2, 1, "optional", 0, "new", 2)]
    topic = create_topic(2)
    first, second = reversed(events) if is_reversed else events
    kafka.send_records(topic, [first], 0)
    create_table(cluster, kafka, topic, "id int PRIMARY KEY, status text", options, record_format=record_format)
    create_table(cluster, kafka, topic, "id int PRIMARY KEY, note text", options, "optional", record_format)
    wait_for_rows(cluster, "SELECT sum(next_offset) FROM termflow.kafka_partitions", [(2,)])
    kafka.send_records(topic, [second], 1)
    assert wait_until(lambda: "added it with a default" in wait_for_stop(cluster, "t"), 30)
    wait_for_rows(cluster, "TABLE optional ORDER BY id", [(1, None), (2, "optional")])


def test_debezium_table_stops_if_retention_removed_its_snapshot(cluster, kafka, create_topic):
    topic = create_topic()
    kafka.send_records(topic, [format_event(n, id=n) for n in (1, 2)])
    kafka.run_command("trim", topic, 0, 1)
    create_table(cluster, kafka, topic, "id int PRIMARY KEY", DEBEZIUM)
    create_table(cluster, kafka, topic, "id int PRIMARY KEY", f"{DEBEZIUM}, start_offset = 'earliest'", "explicit")
    assert "takes a new snapshot" in wait_for_stop(cluster, "t")
    wait_for_ids(cluster, [2], "explicit")
    cluster.run_sql("ALTER TABLE t RESUME")
    wait_for_ids(cluster, [2])
    assert list_errors(cluster) == [("GAP", 0, 1)]


def test_column_is_not_added_after_its_values_were_ignored(cluster, kafka, create_topic):
    topic = create_topic()
    kafka.send_records(topic, [format_event(1, id=1, note="a", Filled=5, empty=None)])
    create_table(cluster, kafka, topic, "id int PRIMARY KEY, note text", DEBEZIUM)
    wait_for_offset(cluster, "t", 1)
    cluster.run_sql("ALTER TABLE t ADD empty int, DROP note")
    for column in ("filled int", "note text"):
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="would be NULL"):
            cluster.run_sql(f"ALTER TABLE t ADD {column}")
    cluster.run_sql("ALTER TABLE t SET (allow_missing_values = true)")
    cluster.run_sql("ALTER TABLE t ADD filled int")
    kafka.send_records(topic, [format_event(2, id=2, note="b", Filled=6, empty=7)])
    wait_for_rows(cluster, "TABLE t ORDER BY id", [(1, None, None), (2, 7, 6)])

    cluster.run_sql("ALTER TABLE t RESET (allow_missing_values)")
    assert "MISSING_VALUES" in wait_for_stop(cluster, "t")


def test_avro_field_is_followed_by_its_alias_and_otherwise_missed(cluster, kafka, create_topic):
    aliased = create_schema(id="int", cost="int")
    aliased["fields"][1]["aliases"] = ["price"]
    schemas = {
        1: create_schema(id="int"),
        2: create_schema(id="int", price="int"),
        3: aliased,
        4: create_schema("OtherEvent", id="int"),
        5: create_schema(id="int", cost="int"),
    }
    topic = create_topic()
    records = [(2, 1, 10), (1, 2), (3, 3, 30), (4, 4), (5, 5, 50)]
    kafka.send_records(topic, [encode_avro(*record) for record in records])
    create_avro_table(cluster, kafka, topic, SchemaRegistry(schemas).url, "id int, price int")
    assert 'at offset 4 (MALFORMED): the record has no field for column "price"' in wait_for_stop(cluster, "t")
    cluster.run_sql("ALTER TABLE t SET (field_aliases = 'price = cost')")
    wait_for_rows(cluster, "TABLE t ORDER BY id", [(1, 10), (2, None), (3, 30), (4, None), (5, 50)])


def test_invalid_avro_value_only_matters_in_a_column(cluster, kafka, create_topic):
    schema = create_schema(id="int", discount=DECIMAL, day={"type": "long", "connect.name": "io.debezium.time.Time"})
    topic, url = create_topic(), SchemaRegistry({1: schema}).url
    kafka.send_records(topic, [encode_avro(1, 7, "", 2**62)])
    create_avro_table(cluster, kafka, topic, url, "id int")
    wait_for_ids(cluster, [7])
    cluster.run_sql("DROP TABLE t")
    create_avro_table(cluster, kafka, topic, url, "id int, discount numeric")
    assert 'field "discount": a decimal has no bytes' in wait_for_stop(cluster, "t")


def test_registry_contexts_deleted_references_and_ids_in_headers(cluster, kafka, create_topic, exit_stack):
    topic, guid = create_topic(), uuid.uuid4()
    url = start_registry(
        exit_stack,
        {
            "/schemas/ids/1": {"schema": create_schema(price="int", id="int")},
            f"/schemas/ids/1?subject={topic}-value": {
                "schema": create_schema(id="int", price="int", inner="Inner"),
                "subject": f":.eu:{topic}-value",
                "references": [{"name": "Inner", "subject": "inner", "version": 1}],
            },
            f"/schemas/ids/1?subject={topic}-key": {"schema": create_schema("Key", id="int")},
            "/subjects/%3A.eu%3Ainner/versions/1?deleted=true": {"schema": create_schema("Inner", x="int")},
            f"/schemas/guids/{guid}": {"schema": create_schema(id="int", price="int")},
        },
    )
    # Without its header, the first of these values would start like a prefix.
    header = ("__value_schema_id", b"\1" + guid.bytes)
    kafka.send_records(
        topic,
        [
            *[(encode_avro(1, row_id), encode_avro(1, row_id, 100, 0)) for row_id in (7, 8, 9)],
            (encode_avro(1, 0), encode_avro(1, 0, 2**30)[5:], *header),
            (encode_avro(1, 1), b"\1" + guid.bytes + encode_avro(1, 1, 5)[5:]),
            (encode_avro(1, 8), None),
            (encode_avro(1, 9)[5:], None, "__key_schema_id", encode_avro(1)),
        ],
    )
    create_avro_table(cluster, kafka, topic, url, "id int PRIMARY KEY, price int")
    wait_for_rows(cluster, "TABLE t ORDER BY id", [(0, 2**30), (1, 5), (7, 100)])
    assert list_errors(cluster) == []


@pytest.mark.parametrize("record_format", ["json", "avro"])
def test_tombstone_of_another_record_key_deletes_no_row(cluster, kafka, create_topic, record_format):
    topic, options = create_topic(), ""
    records = [("1", '{"id": 1, "code": 2}'), ("2", '{"id": 2, "code": 1}')]
    if record_format == "avro":
        options = f"schema_registry_url = '{SchemaRegistry({1: create_schema(id='int', code='int'), 2: 'int'}).url}'"
        records = [(encode_avro(2, n), encode_avro(1, n, 3 - n)) for n in (1, 2)]
    kafka.send_records(topic, records)
    create_table(cluster, kafka, topic, "id int, code int PRIMARY KEY", options, record_format=record_format)
    create_table(cluster, kafka, topic, "id int PRIMARY KEY", options, "matching", record_format)
    wait_for_ids(cluster, [1, 2])
    cluster.run_sql("ALTER TABLE t RESUME")  # The next session knows the keys from the stored position.
    kafka.send_records(topic, [(records[0][0], None)])
    assert "the tombstone does not identify a row" in wait_for_stop(cluster, "t")
    wait_for_ids(cluster, [1, 2])
    wait_for_ids(cluster, [2], "matching")


def test_binary_keys_of_avro_values_need_no_schema(cluster, kafka, create_topic):
    topic = create_topic()
    kafka.send_records(topic, [((n << 30).to_bytes(8, "big"), encode_avro(1, n)) for n in range(100)])
    create_avro_table(cluster, kafka, topic, SchemaRegistry({1: create_schema(id="int")}).url, "id int PRIMARY KEY")
    wait_for_ids(cluster, range(100))


def test_upsert_key_in_an_added_partition_has_its_latest_row(cluster, kafka, create_topic):
    topic = create_topic()
    kafka.send_records(topic, [(str(n), json.dumps({"id": n, "v": "old"})) for n in range(2)])
    kafka.send_records(topic, ['{"id": "stops this partition until the other is read"}'])
    kafka.send_records(topic, [("2", '{"id": 2, "v": "old"}')])
    kafka.run_command("grow", topic, 2)
    kafka.send_records(topic, [("2", '{"id": 2, "v": "new"}')], 1)
    create_table(cluster, kafka, topic, "id int PRIMARY KEY, v text")
    query = "SELECT sum(next_offset), count(stop_error) FROM termflow.kafka_partitions"
    wait_for_rows(cluster, query, [(3, 1)])
    cluster.run_sql("ALTER TABLE t RESUME PARTITION 0 AT OFFSET 3")
    wait_for_rows(cluster, query, [(5, 0)])
    assert cluster.run_sql("SELECT v FROM t WHERE id = 2") == [("new",)]


def test_column_that_no_event_has_stops_the_table(cluster, kafka, create_topic):
    topic = create_topic()
    kafka.send_records(topic, [format_event(1, id=1, price=10)])
    create_table(cluster, kafka, topic, "id int PRIMARY KEY, price int, generated_total int", DEBEZIUM)
    assert "generated_total" in wait_for_stop(cluster, "t", timeout_seconds=10)


def test_source_column_that_is_added_again_stops_the_table(cluster, kafka, create_topic):
    topic = create_topic()
    for row_id, field_type, value in ((1, "int32", 10), (2, "string", "ten")):
        schema = {"fields": [{"field": "after", "fields": [{"field": "note", "type": field_type, "optional": True}]}]}
        payload = {"op": "c", "after": {"id": row_id, "note": value}, "source": {"lsn": row_id}}
        kafka.send_records(topic, [json.dumps({"schema": schema, "payload": payload})])
    create_table(cluster, kafka, topic, "id int PRIMARY KEY, note text", DEBEZIUM)
    assert "note" in wait_for_stop(cluster, "t", timeout_seconds=10)


def format_typed_event(lsn, field, value):
    schema = {"fields": [{"field": "after", "fields": [{"field": "v", "optional": True, **field}]}]}
    payload = {"op": "c", "after": {"id": lsn, "v": value}, "source": {"lsn": lsn}}
    return json.dumps({"schema": schema, "payload": payload})


@pytest.mark.parametrize(("first_type", "second_type"), [("int32", "double"), ("double", "int32")])
def test_positions_order_the_types_of_a_lagging_partition(cluster, kafka, create_topic, first_type, second_type):
    topic = create_topic(2)
    kafka.send_records(topic, [format_typed_event(2, {"type": second_type}, 2)], 0)
    create_table(cluster, kafka, topic, "id int PRIMARY KEY, v float8", DEBEZIUM)
    wait_for_ids(cluster, [2])
    kafka.send_records(topic, [format_typed_event(1, {"type": first_type}, 1)], 1)
    if second_type == "double":
        wait_for_ids(cluster, [1, 2])
    else:
        assert "from double to int32" in wait_for_stop(cluster, "t")


def test_connector_that_starts_to_send_source_types_does_not_stop(cluster, kafka, create_topic):
    topic, parameters = create_topic(), {"__debezium.source.column.type": "NUMERIC"}
    fields = [{"type": "string"}, {"type": "string", "parameters": parameters}]
    kafka.send_records(topic, [format_typed_event(index + 1, field, "1.5") for index, field in enumerate(fields)])
    create_table(cluster, kafka, topic, "id int PRIMARY KEY, v float8", DEBEZIUM)
    wait_for_ids(cluster, [1, 2])
