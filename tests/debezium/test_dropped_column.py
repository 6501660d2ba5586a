"""A column that the table has dropped must not change which source row an event refers to."""

import contextlib

import pytest

from debezium.pipeline import TIMEOUT_SECONDS, Pipeline
from debezium.servers import PostgresSource
from harness import wait_until


@pytest.fixture(scope="module")
def pipeline():
    setup = ";".join(
        f"CREATE TABLE {name} (id int PRIMARY KEY DEFERRABLE, n int, note text);"
        f"ALTER TABLE {name} REPLICA IDENTITY FULL; INSERT INTO {name} SELECT s, s, 'x' FROM generate_series(1, 3) s"
        for name in ("unchanged", "altered")
    )
    with contextlib.ExitStack() as stack:
        yield Pipeline(stack, PostgresSource, setup, 27000)


@pytest.mark.parametrize("name", ["unchanged", "altered"])
def test_key_shift_keeps_all_rows(pipeline, name):
    pipeline.create_table(name, "id int PRIMARY KEY, n int, note text")
    pipeline.wait_until_equal(name)
    if name == "altered":
        pipeline.cluster.run_sql(f"ALTER TABLE {name} DROP note")
        pipeline.source.run_sql(f"ALTER TABLE {name} DROP note")
    pipeline.source.run_sql(f"UPDATE {name} SET id = id + 1")
    pipeline.source.run_sql(f"INSERT INTO {name} (id, n) VALUES (999, 0)")
    assert wait_until(lambda: pipeline.cluster.run_sql(f"SELECT 1 FROM {name} WHERE id = 999"), TIMEOUT_SECONDS)
    actual, expected = pipeline.get_rows(name, "id, n")
    assert actual == expected, pipeline.get_stops(name)
