"""A reader computes generated columns, and a failing expression affects only its record."""

import json
import random

import psycopg
import pytest

from clients_support import wait_for_offset, wait_for_stop
from kafka.tables import create_table, format_ids, get_error, list_errors, run_backup_command, wait_for_rows

INVERSE = "inverse int GENERATED ALWAYS AS (60 / id) STORED"


def test_failing_expression_stops_exactly_before_its_record(cluster, kafka, create_topic):
    topic = create_topic()
    kafka.send_records(topic, format_ids([1, 2, 3, 0, 4, "x", 5]))
    create_table(cluster, kafka, topic, f"{INVERSE}, id int")
    assert 'offset 3 (MALFORMED): generated column "inverse": division by zero' in wait_for_stop(cluster, "t")
    assert cluster.run_sql("TABLE t ORDER BY id") == [(60, 1), (30, 2), (20, 3)]
    cluster.run_sql("ALTER TABLE t RESUME PARTITION 0 AT OFFSET 4")
    wait_for_offset(cluster, "t", 5)
    cluster.run_sql("ALTER TABLE t SET (on_error = 'skip')")
    wait_for_rows(cluster, "TABLE t ORDER BY id", [(60, 1), (30, 2), (20, 3), (15, 4), (12, 5)])


@pytest.mark.parametrize("has_key", [False, True])
def test_each_record_is_a_row_a_deletion_or_an_error(cluster, kafka, create_topic, has_key):
    topic = create_topic()
    generator = random.Random(1)
    records: list[tuple[str, str | None]] = []
    rows: dict[object, tuple[str, int, float]] = {}
    errors = []
    for offset in range(5000):
        key = str(generator.randrange(300))
        kind = generator.choices(["valid", "tombstone", "text", "missing", "syntax"], [90, 4, 2, 2, 2])[0]
        values = {"valid": json.dumps({"gps": {"lat": offset / 4}}), "text": '{"gps": {"lat": "n/a"}}', "missing": "{}"}
        records.append((key, {**values, "syntax": "{", "tombstone": None}[kind]))
        if kind == "valid":
            rows[key if has_key else offset] = (key, offset, offset / 4)
        elif kind == "tombstone":
            rows.pop(key, None)
        else:
            errors.append(("MALFORMED", offset, offset + 1))
    kafka.send_records(topic, records)
    columns = f"""device text METADATA FROM 'key' {"PRIMARY KEY" if has_key else ""},
        position bigint METADATA FROM 'offset', payload jsonb METADATA FROM 'value',
        latitude float8 NOT NULL GENERATED ALWAYS AS ((payload -> 'gps' ->> 'lat')::float8),
        divisor int GENERATED ALWAYS AS (1 / (payload IS NOT NULL)::int)"""
    create_table(cluster, kafka, topic, columns, "on_error = 'skip'")
    wait_for_offset(cluster, "t", len(records))
    assert sorted(cluster.run_sql("SELECT device, position, latitude FROM t")) == sorted(rows.values())
    assert sorted(list_errors(cluster)) == errors


def test_large_generated_values_are_stored_in_parts(cluster, kafka, create_topic):
    topic = create_topic()
    kafka.send_records(topic, format_ids(range(100_000, 100_300)))
    create_table(cluster, kafka, topic, "id int, padding text GENERATED ALWAYS AS (repeat('x', id))")
    query = "SELECT count(DISTINCT id), count(*) FROM t WHERE length(padding) = id"
    wait_for_rows(cluster, query, [(300, 300)])


def test_columns_continue_through_schema_changes_a_restore_and_a_restart(start_cluster, kafka, create_topic, tmp_path):
    cluster = start_cluster(workers=1)
    topic = create_topic()
    create_table(cluster, kafka, topic, f"unused int, id int, {INVERSE}")
    kafka.send_records(topic, format_ids([1]))
    wait_for_rows(cluster, "TABLE t", [(None, 1, 60)])
    addition = "ALTER TABLE t ADD label text GENERATED ALWAYS AS ('#' || t.id)"
    assert get_error(cluster, addition).sqlstate == "55000"
    assert get_error(cluster, "ALTER TABLE t DROP id CASCADE").sqlstate == "2BP01"
    cluster.run_sql("ALTER TABLE t SET (allow_missing_values = true)")
    cluster.run_sql(f"BEGIN; {addition}; ALTER TABLE t DROP unused; ALTER TABLE t RENAME inverse TO share; COMMIT")
    cluster.run_sql("CREATE MATERIALIZED VIEW v AS TABLE t")
    kafka.send_records(topic, format_ids([2]))
    wait_for_rows(cluster, "TABLE v ORDER BY id", [(1, 60, None), (2, 30, "#2")])
    run_backup_command(cluster, "backup", tmp_path / "backup")
    cluster.drop_all_objects()
    kafka.send_records(topic, format_ids([3]))
    run_backup_command(cluster, "restore", tmp_path / "backup")
    cluster.restart()
    kafka.send_records(topic, format_ids([4]))
    wait_for_rows(cluster, "TABLE v ORDER BY id", [(1, 60, None), (2, 30, "#2"), (3, 20, "#3"), (4, 15, "#4")])


def test_invalid_definitions_are_refused(cluster, kafka, create_topic):
    topic = create_topic()
    for column, sqlstate in [
        ("a timestamptz GENERATED ALWAYS AS (now())", "42P17"),
        ("a date GENERATED ALWAYS AS (current_date)", "42P17"),
        ("a int GENERATED ALWAYS AS (a + 1)", "42P17"),
        (f"a int GENERATED ALWAYS AS (inverse), {INVERSE}", "42P17"),
        ("a text GENERATED ALWAYS AS (current_user)", "0A000"),
        ("a int GENERATED ALWAYS AS ((SELECT 1))", "0A000"),
        ("a float8 GENERATED ALWAYS AS (random())", "0A000"),
        ("a uuid GENERATED ALWAYS AS (gen_random_uuid())", "0A000"),
        ("a int GENERATED ALWAYS AS IDENTITY", "0A000"),
        ("a int GENERATED BY DEFAULT AS IDENTITY", "0A000"),
        ("a int GENERATED ALWAYS AS (sum(id))", "42803"),
        ("a int GENERATED ALWAYS AS (missing)", "42703"),
        ("a int GENERATED ALWAYS AS (id > 0)", "42804"),
        ("a int GENERATED ALWAYS AS (id) METADATA FROM 'key'", "42601"),
        ("a int GENERATED ALWAYS AS (id) PRIMARY KEY", "42P16"),
    ]:
        with pytest.raises(psycopg.Error) as failure:
            create_table(cluster, kafka, topic, f"id int, {column}")
        assert failure.value.sqlstate == sqlstate, column
    assert get_error(cluster, f"CREATE TABLE t (id int, {INVERSE})").sqlstate == "0A000"
