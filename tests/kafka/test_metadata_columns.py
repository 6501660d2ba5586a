"""METADATA FROM fills columns from a record's key, timestamp, partition, offset and headers."""

import datetime
import json

import psycopg
import pytest

from clients_support import SchemaRegistry, encode_avro, wait_for_stop
from kafka.tables import create_table, format_ids, get_error, list_errors, run_backup_command, wait_for_rows

POSITION_COLUMNS = "kafka_partition int METADATA FROM 'partition', kafka_offset bigint METADATA FROM 'offset'"


@pytest.mark.parametrize("record_format", ["json", "csv"])
def test_columns_have_the_metadata_of_their_record(cluster, kafka, create_topic, record_format):
    topic = create_topic(2)
    values = ["1,a", "2,b", "3,c"]
    if record_format == "json":
        values = [json.dumps({"id": n + 1, "device": "ignored", "name": name}) for n, name in enumerate("abc")]
    # The broker's retention would delete a record with a fixed timestamp.
    sent_at = datetime.datetime.now(datetime.UTC).replace(microsecond=123_000) - datetime.timedelta(hours=1)
    times = (sent_at, round(sent_at.timestamp() * 1000))
    kafka.run_command("timestamp", times[1])
    try:
        records = [("é", values[0], "level", "7"), (None, values[1]), ("", values[2], 'a"b', b"\0\xff")]
        kafka.send_records(topic, records, partition=1)
    finally:
        kafka.run_command("timestamp", "-")
    columns = f"""device text METADATA FROM 'key', id int, raw_key bytea METADATA FROM 'key', name text,
        sent_at timestamptz METADATA FROM 'timestamp', sent_millis bigint METADATA FROM 'timestamp',
        level int METADATA FROM 'header.level', headers jsonb METADATA FROM 'headers', {POSITION_COLUMNS}"""
    create_table(cluster, kafka, topic, columns, record_format=record_format)
    expected = [
        ("é", 1, "é".encode(), "a", *times, 7, [{"key": "level", "value": "7"}], 1, 0),
        (None, 2, None, "b", *times, None, [], 1, 1),
        ("", 3, b"", "c", *times, None, [{"key": 'a"b', "bytes": "\\x00ff"}], 1, 2),
    ]
    wait_for_rows(cluster, "TABLE t ORDER BY id", expected)


def test_invalid_key_is_a_malformed_record(cluster, kafka, create_topic):
    topic = create_topic()
    kafka.send_records(topic, list(zip(["1", "x", None, b"\xff", "5"], format_ids(range(5)), strict=True)))
    create_table(cluster, kafka, topic, "id int, device int NOT NULL METADATA FROM 'key'")
    assert 'offset 1 (MALFORMED): column "device"' in wait_for_stop(cluster, "t")
    assert cluster.run_sql("TABLE t") == [(0, 1)]
    cluster.run_sql("ALTER TABLE t SET (on_error = 'skip')")
    wait_for_rows(cluster, "TABLE t ORDER BY id", [(0, 1), (4, 5)])
    assert sorted(list_errors(cluster)) == [("MALFORMED", offset, offset + 1) for offset in (1, 2, 3)]


def test_record_key_is_the_primary_key(cluster, kafka, create_topic):
    topic = create_topic()
    keys = ["a", '"a"', '{"device":"a"}', "b", "b"]
    kafka.send_records(topic, [*zip(keys, format_ids(range(5)), strict=True), ('"a"', None), (keys[2], None)])
    columns = "device text METADATA FROM 'key' PRIMARY KEY, id int NOT NULL, position bigint METADATA FROM 'offset'"
    create_table(cluster, kafka, topic, columns)
    wait_for_rows(cluster, "TABLE t ORDER BY id", [("a", 0, 0), ("b", 4, 4)])


def test_tombstone_deletes_by_members_beside_metadata_columns(cluster, kafka, create_topic):
    topic = create_topic()
    kafka.send_records(topic, [*zip("12", format_ids([1, 2]), strict=True), ("1", None)])
    create_table(cluster, kafka, topic, "position bigint NOT NULL METADATA FROM 'offset', id int PRIMARY KEY")
    wait_for_rows(cluster, "TABLE t", [(1, 2)])


def test_avro_key_waits_for_its_schema(cluster, kafka, create_topic):
    topic = create_topic()
    schemas: dict[int, object] = {1: {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "int"}]}}
    key = encode_avro(2, "a")
    kafka.send_records(topic, [(key, encode_avro(1, 1)), (key[5:], encode_avro(1, 2), "__key_schema_id", key[:5])])
    columns = "id int, device text METADATA FROM 'key', raw_key bytea METADATA FROM 'key'"
    create_table(cluster, kafka, topic, columns, f"schema_registry_url = '{SchemaRegistry(schemas).url}'", "t", "avro")
    assert "has no schema" in wait_for_stop(cluster, "t")
    schemas[2] = "string"
    wait_for_rows(cluster, "TABLE t ORDER BY id", [(1, "a", key), (2, "a", key[5:])])


def test_columns_continue_through_schema_changes_a_restore_and_a_restart(start_cluster, kafka, create_topic, tmp_path):
    cluster = start_cluster(workers=1)
    topic = create_topic()
    create_table(cluster, kafka, topic, f"id int, {POSITION_COLUMNS}")
    kafka.send_records(topic, [("a", '{"id": 0}')])
    wait_for_rows(cluster, "TABLE t", [(0, 0, 0)])
    cluster.run_sql("ALTER TABLE t DROP kafka_partition, ADD device text METADATA FROM 'key'")
    cluster.run_sql("ALTER TABLE t RENAME kafka_offset TO position")
    cluster.run_sql("COMMENT ON COLUMN t.position IS 'the offset'")
    kafka.send_records(topic, [("b", '{"id": 1, "position": 9}')])
    wait_for_rows(cluster, "TABLE t ORDER BY id", [(0, 0, None), (1, 1, "b")])
    run_backup_command(cluster, "backup", tmp_path / "backup")
    cluster.drop_all_objects()
    kafka.send_records(topic, [("c", '{"id": 2}')])
    run_backup_command(cluster, "restore", tmp_path / "backup")
    cluster.restart()
    kafka.send_records(topic, [("d", '{"id": 3}')])
    wait_for_rows(cluster, "TABLE t ORDER BY id", [(0, 0, None), (1, 1, "b"), (2, 2, "c"), (3, 3, "d")])


def test_invalid_definitions_are_refused(cluster, kafka, create_topic):
    topic = create_topic()
    for columns, options, sqlstate in [
        ("a text METADATA FROM 'other'", "", "22023"),
        ("a int METADATA FROM 'offset'", "", "42804"),
        ("a text METADATA FROM 'key' METADATA FROM 'key'", "", "42601"),
        ("a bigint METADATA FROM 'offset' PRIMARY KEY", "", "42P16"),
        ("a text METADATA FROM 'key', b int, PRIMARY KEY (a, b)", "", "42P16"),
        ("id int PRIMARY KEY, a text METADATA FROM 'key'", "envelope = 'debezium'", "0A000"),
    ]:
        with pytest.raises(psycopg.Error) as failure:
            create_table(cluster, kafka, topic, columns, options)
        assert failure.value.sqlstate == sqlstate, columns
    assert get_error(cluster, "CREATE TABLE t (a text METADATA FROM 'key')").sqlstate == "0A000"
    cluster.run_sql("CREATE TABLE t (metadata text)")
    assert get_error(cluster, "ALTER TABLE t ADD a text METADATA FROM 'key'").sqlstate == "0A000"
