"""After an ordinary event in a real PostgreSQL source, a table equals that source or is STOPPED."""

import contextlib
import time

import pytest

from debezium.pipeline import TIMEOUT_SECONDS, Pipeline
from debezium.servers import PostgresSource
from harness import wait_until

SNAPSHOT_TABLES = ("a_one_row", "b_two_rows", "c_compacted")


@pytest.fixture(scope="module")
def pipeline():
    setup = ";".join(
        f"CREATE TABLE {name} (id int PRIMARY KEY, n int); INSERT INTO {name} SELECT s, 0 FROM generate_series(1, 3) s"
        for name in SNAPSHOT_TABLES
    )
    with contextlib.ExitStack() as stack:
        new_pipeline = Pipeline(stack, PostgresSource, setup, 27000)
        for name in ("a_one_row", "b_two_rows"):
            new_pipeline.create_table(name, "id int PRIMARY KEY, n int", ", missing_snapshot_rows = 'delete'")
            new_pipeline.wait_until_equal(name)
        yield new_pipeline


@pytest.fixture(scope="module")
def repeated_snapshot(pipeline):
    pipeline.worker.kill_worker()
    pipeline.worker.delete_offsets()
    for name in SNAPSHOT_TABLES:
        pipeline.source.run_sql(f"DELETE FROM {name} WHERE id {'<= 2' if name == 'a_one_row' else '= 1'}")
    pipeline.worker.start_worker()
    pipeline.wait_until_equal("b_two_rows")


def test_repeated_snapshot_with_one_row(pipeline, repeated_snapshot):
    pipeline.assert_equal_or_stopped("a_one_row")
    pipeline.cluster.run_sql("ALTER TABLE a_one_row SET (missing_snapshot_rows = 'force_delete')")
    assert wait_until(lambda: pipeline.is_equal("a_one_row") and not pipeline.get_stops("a_one_row"), TIMEOUT_SECONDS)


def test_repeated_snapshot_whose_last_row_was_updated(pipeline, repeated_snapshot):
    name = "c_compacted"
    for number in range(6):
        pipeline.source.run_sql(f"UPDATE {name} SET n = {number} WHERE id = 3")
        time.sleep(1)
    pipeline.create_table(name, "id int PRIMARY KEY, n int", ", missing_snapshot_rows = 'delete'")
    pipeline.assert_equal_or_stopped(name)


# The table's key, and the source's statement before the deletion.
KEY_CASES = {
    "control": ("code", "SELECT 1"),
    "identity_index": ("code", "ALTER TABLE {0} REPLICA IDENTITY USING INDEX {0}_code_key"),
    "identity_index_same_key": ("id", "ALTER TABLE {0} REPLICA IDENTITY USING INDEX {0}_code_key"),
    "renamed_key": ("code", "ALTER TABLE {0} RENAME serial TO serial_number"),
    "extended_key": ("code", "ALTER TABLE {0} DROP CONSTRAINT {0}_pkey, ADD PRIMARY KEY (serial, tenant)"),
    "widened_key": ("code", "ALTER TABLE {0} ALTER serial TYPE bigint"),
}


@pytest.mark.parametrize("name", KEY_CASES)
def test_deletion(pipeline, name):
    key, statement = KEY_CASES[name]
    source_key = "id" if key == "id" else "serial"
    pipeline.source.run_sql(f"""
        CREATE TABLE {name} (id int, serial serial, tenant int DEFAULT 1, code serial UNIQUE,
            PRIMARY KEY ({source_key}));
        INSERT INTO {name} (id, code) VALUES (0, 0), (2, 20), (3, 30)""")
    pipeline.create_table(name, f"id int, code int, PRIMARY KEY ({key})")
    pipeline.wait_until_equal(name, "id, code")
    pipeline.source.run_sql(statement.format(name))
    pipeline.source.run_sql(f"DELETE FROM {name} WHERE id = 3")
    pipeline.assert_equal_or_stopped(name, "id, code")


LARGE_VALUES = {
    "jsonb": "jsonb_agg(n)", "bytea": "string_agg(md5(n::text), '')::bytea", "text[]": "array_agg(n::text)",
    "int[]": "array_agg(n)", "bigint[]": "array_agg(n)", "bool[]": "array_agg(true)",
    "uuid[]": "array_agg(md5(n::text)::uuid)", "date[]": "array_agg(DATE '2020-01-01' + n)",
    "jsonb[]": "array_agg(to_jsonb(n))", "bytea[]": "array_agg(n::text::bytea)", "varchar[]": "array_agg(n::text)",
    "float8[]": "array_agg(n)",
}  # fmt: skip


@pytest.mark.parametrize("type_name", LARGE_VALUES)
def test_unchanged_large_value(pipeline, type_name):
    name, columns = f"large_{type_name.replace('[]', 's')}", f"id int PRIMARY KEY, n int, v {type_name}"
    pipeline.source.run_sql(f"""
        CREATE TABLE {name} ({columns}); ALTER TABLE {name} ALTER v SET STORAGE EXTERNAL;
        INSERT INTO {name} SELECT 1, 0, {LARGE_VALUES[type_name]} FROM generate_series(1, 3000) n""")
    pipeline.create_table(name, columns)
    pipeline.wait_until_equal(name, "id, n, md5(v::text)")
    pipeline.source.run_sql(f"UPDATE {name} SET n = 1")
    pipeline.assert_equal_or_stopped(name, "id, n, md5(v::text)")


def test_deletion_of_the_row_with_key_zero(pipeline):
    columns = "id int PRIMARY KEY, status text NOT NULL, at timestamp NOT NULL, total numeric(9, 2) NOT NULL"
    pipeline.source.run_sql(f"""
        CREATE TABLE zero_key ({columns}, flag bool NOT NULL DEFAULT true, day date NOT NULL DEFAULT '2020-01-01',
            token uuid NOT NULL DEFAULT gen_random_uuid(), seen timestamptz NOT NULL DEFAULT now());
        ALTER TABLE zero_key ALTER status SET DEFAULT 'new';
        INSERT INTO zero_key VALUES (0, 'old', '2020-01-01', 1), (1, 'old', '2020-01-01', 1)""")
    pipeline.create_table("zero_key", columns)
    pipeline.wait_until_equal("zero_key", "id")
    pipeline.source.run_sql("DELETE FROM zero_key WHERE id = 0")
    pipeline.wait_until_equal("zero_key", "id")
