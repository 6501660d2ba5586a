"""A table reads on exactly while the types of its MySQL source keep every value."""

import contextlib

import pytest

from debezium.pipeline import TIMEOUT_SECONDS, Pipeline
from debezium.servers import MySqlSource
from harness import wait_until


@pytest.fixture(scope="module")
def pipeline():
    with contextlib.ExitStack() as stack:
        setup = "CREATE TABLE snapshotted (id int PRIMARY KEY); INSERT INTO snapshotted VALUES (1)"
        new_pipeline = Pipeline(stack, MySqlSource, setup, 27600)
        new_pipeline.create_table("snapshotted", "id int PRIMARY KEY")
        new_pipeline.wait_until_equal("snapshotted")
        yield new_pipeline


def wait_for_row_or_stop(pipeline, name, row_id):
    query = f"SELECT 1 FROM {name} WHERE id = {row_id}"
    if not wait_until(lambda: pipeline.cluster.run_sql(query) or pipeline.get_stops(name), TIMEOUT_SECONDS, 0.1):
        raise RuntimeError(f"table {name} does not advance")


def assert_row_arrives(pipeline, name, row_id):
    wait_for_row_or_stop(pipeline, name, row_id)
    assert not pipeline.get_stops(name), pipeline.get_stops(name)


@pytest.mark.parametrize(
    ("name", "source_type", "table_type"),
    [
        ("implicit_length", "char", "text"),
        ("type_alias", "real", "float8"),
        ("explicit_length", "char(1)", "text"),
    ],
)
def test_snapshot_of_a_table_from_the_binlog(pipeline, name, source_type, table_type):
    """Debezium takes the first schema from the statement's text, and that of a snapshot from SHOW CREATE TABLE."""
    pipeline.source.run_sql(f"CREATE TABLE {name} (id int PRIMARY KEY, v {source_type})")
    pipeline.source.run_sql(f"INSERT INTO {name} VALUES (1, '1')")
    pipeline.create_table(name, f"id int PRIMARY KEY, v {table_type}")
    assert_row_arrives(pipeline, name, 1)

    pipeline.worker.kill_worker()
    pipeline.worker.delete_offsets()
    pipeline.source.run_sql(f"INSERT INTO {name} VALUES (2, '2')")
    pipeline.worker.start_worker()
    assert_row_arrives(pipeline, name, 2)


@pytest.mark.parametrize(
    ("name", "source_type", "text", "next_type"),
    [
        ("padded", "binary(2)", "ab", "binary(4)"),
        ("stripped", "varchar(5)", "a  ", "char(5)"),
        ("reordered", "set('a', 'b')", "a,b", "set('b', 'a')"),
        ("widened", "varbinary(2)", "ab", "varbinary(4)"),
    ],
)
def test_change_of_type_that_rewrites_values(pipeline, name, source_type, text, next_type):
    pipeline.source.run_sql(f"CREATE TABLE {name} (id int PRIMARY KEY, v {source_type})")
    pipeline.source.run_sql(f"INSERT INTO {name} VALUES (1, '{text}')")
    pipeline.create_table(name, f"id int PRIMARY KEY, v {'bytea' if 'binary' in source_type else 'text'}")
    assert_row_arrives(pipeline, name, 1)
    pipeline.source.run_sql(f"ALTER TABLE {name} MODIFY v {next_type}; INSERT INTO {name} (id) VALUES (2)")
    wait_for_row_or_stop(pipeline, name, 2)
    ((value,),) = pipeline.cluster.run_sql(f"SELECT v FROM {name} WHERE id = 1")
    ((expected_hex,),) = pipeline.source.run_sql(f"SELECT hex(concat(v)) FROM {name} WHERE id = 1")
    actual = value.encode() if isinstance(value, str) else value
    assert pipeline.get_stops(name) or actual == bytes.fromhex(expected_hex)


@pytest.mark.parametrize("name", ["same_binlog", "new_binlog"])
def test_widening_after_a_new_snapshot(pipeline, name):
    """The positions of a new binlog are lower than the earlier ones, as those of another server can be."""
    pipeline.source.run_sql(f"FLUSH BINARY LOGS; CREATE TABLE {name} (id int PRIMARY KEY, v varchar(9))")
    pipeline.source.run_sql(f"INSERT INTO {name} VALUES (1, 'a')")
    pipeline.create_table(name, "id int PRIMARY KEY, v text")
    assert_row_arrives(pipeline, name, 1)

    pipeline.worker.kill_worker()
    pipeline.worker.delete_offsets()
    if name == "new_binlog":
        pipeline.source.run_sql("RESET BINARY LOGS AND GTIDS")
    pipeline.source.run_sql(f"INSERT INTO {name} VALUES (2, 'b')")
    pipeline.worker.start_worker()
    assert_row_arrives(pipeline, name, 2)
    pipeline.source.run_sql(f"ALTER TABLE {name} MODIFY v varchar(20); INSERT INTO {name} VALUES (3, 'c')")
    assert_row_arrives(pipeline, name, 3)
