"""A table stops where its topic shows that it can differ from its PostgreSQL source, and runs on otherwise."""

import contextlib
import tempfile

import pytest

from clients_support import wait_for_stop
from debezium.pipeline import TIMEOUT_SECONDS, Pipeline
from debezium.servers import ConnectWorker, PostgresSource
from harness import wait_until

# By table: the source's type, its value, its next type, and the table's type.
NARROWED_TYPES = {
    "to_integer": ("float8", "2.6", "int", "float8"),
    "to_real": ("float8", "0.123456789", "real", "float8"),
    "to_date": ("timestamp", "2026-03-01 14:30", "date", "timestamp"),
    "to_zoned": ("timestamp", "2026-03-01 14:30", "timestamptz", "timestamp"),
    "to_seconds": ("timestamptz", "2026-03-01 14:30:00.6", "timestamptz(0)", "timestamptz"),
    "to_lower_scale": ("numeric(9, 2)", "2.55", "numeric(9, 1)", "numeric(9, 2)"),
    "to_shorter": ("text", "Amsterdam", "varchar(3) USING v::varchar(3)", "text"),
    "to_integers": ("float8[]", "{2.6}", "int[]", "float8[]"),
}
WIDENED_TYPES = {
    "from_integer": ("int", "2", "bigint", "bigint"),
    "from_bigint": ("bigint", "2", "numeric", "numeric"),
    "from_lower_scale": ("numeric(5, 1)", "2.5", "numeric(9, 2)", "numeric(9, 2)"),
    "from_constrained": ("numeric(5, 1)", "2.5", "numeric", "numeric"),
    "from_unconstrained": ("numeric", "2.5", "numeric", "numeric"),
    "from_shorter": ("varchar(9)", "Amsterdam", "text", "text"),
    "from_milliseconds": ("timestamp(3)", "2026-03-01 14:30:00.6", "timestamp", "timestamp"),
    "from_json": ("json", "[1]", "jsonb", "jsonb"),
}
ARRAY = "(SELECT array_agg({}) FROM generate_series(1, 3000) n)"
# By table: the source's type, its large value, and the table's type.
OMITTED_VALUES = {
    "omitted_domain": ("numbers", ARRAY.format("hashtext(n::text)"), "int[]"),
    "omitted_addresses": ("inet[]", ARRAY.format("'10.0.0.0'::inet + abs(hashtext(n::text) % 999999)"), "text[]"),
    "omitted_document": ("real[]", ARRAY.format("random()"), "jsonb"),
    "omitted_bits": ("varbit", f"array_to_string({ARRAY.format('hashtext(n::text)::bit(32)')}, '')::varbit", "text"),
}
DEFAULT_SETTINGS = {"value.converter.replace.null.with.default": "true", "skipped.operations": "t"}


@pytest.fixture(scope="module")
def pipeline():
    setup = "CREATE DOMAIN numbers AS int[];"
    for name, (source_type, text, *_) in (NARROWED_TYPES | WIDENED_TYPES).items():
        setup += f"CREATE TABLE {name} (id int PRIMARY KEY, v {source_type}); INSERT INTO {name} VALUES (1, '{text}');"
    for name, rows in {"other_rows": "(1, 1), (1, 2)", "equal_rows": "(1, 1), (1, 1)"}.items():
        setup += f"CREATE TABLE {name} (id int, n int); ALTER TABLE {name} REPLICA IDENTITY FULL;"
        setup += f"INSERT INTO {name} VALUES {rows};"
    setup += """CREATE TABLE defaulted (id int PRIMARY KEY, n int DEFAULT 7); INSERT INTO defaulted VALUES (1, NULL);
        CREATE TABLE reloaded (id int PRIMARY KEY); INSERT INTO reloaded VALUES (1), (2)"""
    with contextlib.ExitStack() as stack:
        new_pipeline = Pipeline(stack, PostgresSource, setup, 27300)
        options = {"name": "plain", "topic.prefix": "plain", "table.include.list": "public.(defaulted|reloaded)"}
        options |= new_pipeline.source.create_options("plain", 1, new_pipeline.broker) | DEFAULT_SETTINGS
        directory = stack.enter_context(tempfile.TemporaryDirectory())
        stack.enter_context(ConnectWorker(directory, 27321, new_pipeline.broker, "postgres.properties", [options]))
        yield new_pipeline


def wait_for_id(pipeline, name, row_id):
    query = f"SELECT 1 FROM {name} WHERE id = {row_id}"
    wait_until(lambda: pipeline.cluster.run_sql(query) or pipeline.get_stops(name), TIMEOUT_SECONDS, 0.1)
    assert pipeline.cluster.run_sql(query), pipeline.get_stops(name)


def wait_until_running(pipeline, name):
    assert wait_until(lambda: not pipeline.get_stops(name), TIMEOUT_SECONDS), pipeline.get_stops(name)


def create_table_with_default_settings(pipeline, name, columns):
    options = f"{pipeline.broker.format_options(f'plain.public.{name}')}, envelope = 'debezium'"
    statement = f"CREATE TABLE plain_{name} ({columns}) WITH ({options})"
    assert wait_until(lambda: "ERROR" not in pipeline.cluster.try_sql(statement), TIMEOUT_SECONDS)
    wait_for_id(pipeline, f"plain_{name}", 1)


@pytest.mark.parametrize("name", NARROWED_TYPES | WIDENED_TYPES)
def test_changed_type(pipeline, name):
    _, _, next_type, table_type = (NARROWED_TYPES | WIDENED_TYPES)[name]
    pipeline.create_table(name, f"id int PRIMARY KEY, v {table_type}")
    wait_for_id(pipeline, name, 1)
    # The next session has the types from the stored position.
    pipeline.cluster.run_sql(f"ALTER TABLE {name} RESUME")
    pipeline.source.run_sql(f"INSERT INTO {name} VALUES (2); ALTER TABLE {name} ALTER v TYPE {next_type}")
    pipeline.source.run_sql(f"INSERT INTO {name} VALUES (3)")
    if name in NARROWED_TYPES:
        assert 'has changed the type of column "v"' in wait_for_stop(pipeline.cluster, name)
        pipeline.cluster.run_sql(f"ALTER TABLE {name} SET (allow_missing_values = true)")
        wait_until_running(pipeline, name)
        wait_for_id(pipeline, name, 3)
        pipeline.cluster.run_sql(f"ALTER TABLE {name} RESET (allow_missing_values)")
    pipeline.source.run_sql(f"INSERT INTO {name} VALUES (4)")
    wait_for_id(pipeline, name, 4)
    pipeline.cluster.run_sql(f"DROP TABLE {name}")


@pytest.mark.parametrize("name", OMITTED_VALUES)
def test_omitted_value_that_arrives_as_null(pipeline, name):
    source_type, value, table_type = OMITTED_VALUES[name]
    pipeline.source.run_sql(f"CREATE TABLE {name} (id int PRIMARY KEY, n int, v {source_type})")
    pipeline.source.run_sql(f"INSERT INTO {name} VALUES (1, 0, {value}); UPDATE {name} SET n = 1")
    pipeline.create_table(name, f"id int PRIMARY KEY, n int, v {table_type}")
    assert "OMITTED_VALUES" in wait_for_stop(pipeline.cluster, name)
    assert pipeline.cluster.run_sql(f"SELECT n FROM {name} WHERE v IS NOT NULL") == [(0,)]


def test_small_omitted_array_of_a_wide_row(pipeline):
    pipeline.source.run_sql("""
        CREATE TABLE wide (id int PRIMARY KEY, n int, v float8[], ignored text);
        ALTER TABLE wide ALTER ignored SET STORAGE PLAIN;
        INSERT INTO wide VALUES (1, 0, '{0.1, 0.2, 0.3}', repeat('x', 3000)); UPDATE wide SET n = 1""")
    pipeline.create_table("wide", "id int PRIMARY KEY, n int, v float8[]")
    assert "OMITTED_VALUES" in wait_for_stop(pipeline.cluster, "wide")


def test_real_nulls_do_not_stop(pipeline):
    columns = "id int PRIMARY KEY, body text, tags text[], document jsonb, weights float8[]"
    texts = ARRAY.format("md5(n::text)")
    pipeline.source.run_sql(f"""
        CREATE TABLE cleared ({columns});
        INSERT INTO cleared VALUES (1, {texts}::text, {texts}, to_jsonb({texts}), NULL), (2, '', '{{}}', '1', '{{1}}');
        UPDATE cleared SET body = NULL, tags = NULL, document = NULL, weights = NULL; INSERT INTO cleared VALUES (3)""")
    pipeline.create_table("cleared", columns)
    wait_for_id(pipeline, "cleared", 3)
    pipeline.wait_until_equal("cleared")


@pytest.mark.parametrize("element_type", ["int", "text"])
def test_array_with_several_dimensions(pipeline, element_type):
    name, columns = f"matrix_{element_type}", f"id int PRIMARY KEY, v {element_type}[]"
    pipeline.source.run_sql(f"CREATE TABLE {name} ({columns}); INSERT INTO {name} VALUES (1, '{{{{1}}, {{2}}}}')")
    pipeline.create_table(name, columns)
    assert "several dimensions" in wait_for_stop(pipeline.cluster, name)


@pytest.mark.parametrize("name", ["other_rows", "equal_rows"])
def test_snapshot_rows_with_one_key(pipeline, name):
    pipeline.create_table(name, "id int PRIMARY KEY, n int")
    assert "KEY_CONFLICT" in wait_for_stop(pipeline.cluster, name)
    pipeline.source.run_sql(f"DELETE FROM {name} WHERE ctid = (SELECT max(ctid) FROM {name})")
    wait_until_running(pipeline, name)
    pipeline.wait_until_equal(name)


def test_default_in_place_of_null(pipeline):
    create_table_with_default_settings(pipeline, "defaulted", "id int PRIMARY KEY, n int")
    pipeline.create_table("defaulted", "id int PRIMARY KEY, n int")
    wait_for_id(pipeline, "defaulted", 1)
    pipeline.source.run_sql("INSERT INTO defaulted VALUES (2, 2), (3, DEFAULT)")
    error = wait_for_stop(pipeline.cluster, "plain_defaulted")
    assert "at offset 1" in error and "replace.null.with.default=false" in error
    pipeline.wait_until_equal("defaulted")


def test_truncate_without_an_event(pipeline):
    create_table_with_default_settings(pipeline, "reloaded", "id int PRIMARY KEY")
    for statement in ("TRUNCATE reloaded; INSERT INTO reloaded VALUES (1)", "INSERT INTO reloaded VALUES (3)"):
        pipeline.source.run_sql(statement)
    assert "skipped.operations=none" in wait_for_stop(pipeline.cluster, "plain_reloaded")
