"""Values of ordinary column types arrive unchanged through the real connectors."""

import contextlib

import pytest

from debezium.pipeline import Pipeline
from debezium.servers import MySqlSource, PostgresSource
from harness import wait_until

POSTGRES_VALUES = [
    ("numeric", "NaN"), ("numeric", "1.50"), ("numeric(10,2)", "-0.01"),
    ("float8", "NaN"), ("float8", "-Infinity"), ("real", "1.1"), ("real", "3.4e38"), ("float8", "1e-300"),
    ("date", "infinity"), ("date", "0044-03-15 BC"), ("date", "1500-01-01"), ("timestamp", "infinity"),
    ("timestamp", "1500-01-01 10:00"), ("timestamp(3)", "-infinity"), ("timestamptz", "infinity"),
    ("timestamptz", "0044-03-15 10:00+00 BC"), ("timestamp(0)", "9999-12-31 23:59:59"), ("time", "24:00:00"),
    ("time(3)", "10:00:00.123"), ("interval", "1 year 2 mons -3 days 04:05:06.7"), ("interval", "-00:00:00.5"),
    ("jsonb", '"text"'), ("jsonb", "null"), ("json", '{"a":  1}'), ("jsonb", "[1, 2]"), ("bytea", "\\x00ff"),
    ("uuid", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"), ("char(5)", "a"), ("int[]", "{1,NULL}"), ("int[]", "{}"),
    ("text[]", '{"a,b",NULL,"NULL",""}'), ("numeric(5,2)[]", "{1.50}"), ("numeric[]", "{1.5}"),
    ("timestamptz[]", '{"2020-01-01 00:00+00"}'), ("date[]", "{2020-01-01}"), ("jsonb[]", '{"{\\"a\\": 1}"}'),
    ("timestamp[]", '{"2020-01-01 00:00:00.123456"}'), ("text", "[1]"), ("bool[]", "{t}"),
    ("bytea[]", '{"\\\\x01"}'), ("time[]", "{10:00}"),
]  # fmt: skip
# The source's type, the table's type, the source's literal and the expected text.
MYSQL_VALUES = [
    ("boolean", "boolean", "true", "true"), ("bit(1)", "boolean", "1", "true"), ("year", "int", "2020", "2020"),
    ("datetime", "timestamp", "'1000-01-01 00:00:00'", "1000-01-01 00:00:00"),
    ("date", "date", "'0001-01-01'", "0001-01-01"),
    ("date", "date", "'0050-01-01'", "0050-01-01"), ("float", "real", "1.1", "1.1"),
    ("float", "real", "1234567.8", "1.2345678e+06"),
    ("timestamp(6)", "timestamptz", "'2020-01-01 00:00:00.123456'", "2020-01-01 00:00:00.123456+00"),
    ("time", "interval", "'-838:59:59'", "-838:59:59"), ("time(6)", "interval", "'-00:00:00.5'", "-00:00:00.5"),
    ("time", "time", "'10:00:00'", "10:00:00"), ("json", "jsonb", "'{\"a\": 1.5}'", '{"a": 1.5}'),
    ("enum('a','b')", "text", "'b'", "b"), ("varbinary(4)", "bytea", "x'00ff'", "\\x00ff"),
    ("int unsigned", "bigint", "4294967295", "4294967295"), ("decimal(10,0)", "numeric(10,0)", "-5", "-5"),
]  # fmt: skip


def wait_for_row_or_stop(pipeline, name):
    assert wait_until(lambda: pipeline.cluster.run_sql(f"SELECT id FROM {name}") or pipeline.get_stops(name), 120, 0.05)


def list_differences(pipeline, cases, insert_row):
    for index, (source_type, _, literal, _) in enumerate(cases):
        insert_row(
            f"CREATE TABLE v{index} (id int PRIMARY KEY, v {source_type}); INSERT INTO v{index} VALUES (1, {literal})"
        )
    differences = []
    for index, (source_type, table_type, literal, expected) in enumerate(cases):
        if "ERROR" in pipeline.cluster.try_sql(f"SELECT NULL::{table_type}"):
            continue
        pipeline.create_table(f"v{index}", f"id int PRIMARY KEY, v {table_type}")
        query = f"SELECT v::text FROM v{index}"
        wait_for_row_or_stop(pipeline, f"v{index}")
        if (actual := pipeline.cluster.run_sql(query)) != [(expected,)]:
            differences.append((source_type, literal, actual, pipeline.get_stops(f"v{index}")))
        pipeline.cluster.run_sql(f"DROP TABLE v{index}")
    print(*differences, sep="\n")
    return differences


def test_postgres_values():
    with contextlib.ExitStack() as stack:
        pipeline = Pipeline(
            stack, PostgresSource, "CREATE TABLE ready (id int PRIMARY KEY); INSERT INTO ready VALUES (1)", 27100
        )
        pipeline.create_table("ready", "id int PRIMARY KEY")
        run_sql = pipeline.source.run_sql
        cases = [
            (name, name, f"'{text}'", run_sql(f"SELECT '{text}'::{name}::text")[0][0]) for name, text in POSTGRES_VALUES
        ]
        # No table can store a numeric NaN.
        [(type_name, literal, rows, stops)] = list_differences(pipeline, cases, run_sql)
        assert (type_name, literal, rows, bool(stops)) == ("numeric", "'NaN'", [], True)


@pytest.fixture(scope="module")
def mysql_pipeline():
    with contextlib.ExitStack() as stack:
        columns = ", ".join(f"v{index} {case[0]}" for index, case in enumerate(MYSQL_VALUES))
        setup = f"""CREATE TABLE ready (id int PRIMARY KEY); INSERT INTO ready VALUES (1);
            CREATE TABLE copied (id int PRIMARY KEY, {columns});
            INSERT INTO copied VALUES (1, {", ".join(case[2] for case in MYSQL_VALUES)})"""
        pipeline = Pipeline(stack, MySqlSource, setup, 27200)
        pipeline.create_table("ready", "id int PRIMARY KEY")
        yield pipeline


@pytest.mark.parametrize("compression", ["ON", "OFF"])
def test_mysql_transaction_that_repeats_an_update(mysql_pipeline, compression):
    name = f"toggled_{compression.lower()}"
    mysql_pipeline.source.run_sql(f"CREATE TABLE {name} (id int PRIMARY KEY, n int); INSERT INTO {name} VALUES (1, 0)")
    mysql_pipeline.create_table(name, "id int PRIMARY KEY, n int")
    updates = f"UPDATE {name} SET n = 1 - n;" * 3
    mysql_pipeline.source.run_sql(f"SET binlog_transaction_compression = {compression}; BEGIN; {updates} COMMIT")
    query = f"SELECT next_offset FROM termflow.kafka_partitions WHERE table_name = '{name}'"
    assert wait_until(lambda: mysql_pipeline.cluster.run_sql(query) == [(4,)], 120)
    wait_until(lambda: mysql_pipeline.is_equal(name) or mysql_pipeline.get_stops(name), 20)
    assert mysql_pipeline.is_equal(name), (mysql_pipeline.get_rows(name), mysql_pipeline.get_stops(name))


def test_mysql_values(mysql_pipeline):
    assert list_differences(mysql_pipeline, MYSQL_VALUES, mysql_pipeline.source.run_sql) == []


def test_mysql_values_of_a_snapshot(mysql_pipeline):
    columns = ", ".join(f"v{index} {case[1]}" for index, case in enumerate(MYSQL_VALUES))
    mysql_pipeline.create_table("copied", f"id int PRIMARY KEY, {columns}")
    wait_for_row_or_stop(mysql_pipeline, "copied")
    query = f"SELECT {', '.join(f'v{index}::text' for index in range(len(MYSQL_VALUES)))} FROM copied"
    assert mysql_pipeline.cluster.run_sql(query) == [tuple(case[3] for case in MYSQL_VALUES)]
    # A change has the same types as the snapshot.
    mysql_pipeline.source.run_sql("UPDATE copied SET id = 2")
    mysql_pipeline.wait_until_equal("copied", "id")
