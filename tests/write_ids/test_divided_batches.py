"""A write id covers all entries of a pgJDBC batch. The pipelines have the lengths into which that driver divides it."""

import contextlib

import psycopg
import pytest

FIRST_PART_LENGTH = 255
ROW_COUNT = 300


def execute_batch(connection, entries):
    connection.execute("SET termflow.write_id = 'loader:1'")
    for part in (entries[:FIRST_PART_LENGTH], entries[FIRST_PART_LENGTH:]):
        with connection.pipeline():
            for entry in part:
                connection.execute(entry, prepare=False)


@pytest.mark.parametrize(
    ("index", "other_entries"),
    [
        pytest.param(
            0,
            ["DROP TABLE IF EXISTS totals", "CREATE TABLE totals (id int)"],
            id="definitions",
            marks=pytest.mark.open_bug("WRONG-966"),
        ),
        pytest.param(FIRST_PART_LENGTH, ["FLUSH"], id="flush_starts_a_part", marks=pytest.mark.open_bug("WRONG-966")),
        pytest.param(100, ["FLUSH"], id="flush_within_a_part"),
    ],
)
def test_retry_stores_no_row_twice(cluster, connection, index, other_entries):
    connection.execute("CREATE TABLE events (id int)")
    entries = [f"INSERT INTO events VALUES ({row_id})" for row_id in range(ROW_COUNT)]
    entries[index:index] = other_entries
    for _ in range(2):
        with cluster.connect() as client, contextlib.suppress(psycopg.errors.InvalidParameterValue):
            execute_batch(client, entries)
    assert connection.execute("SELECT count(*) FROM events").fetchone() == (ROW_COUNT,)
