"""A batch that reports success has stored its rows and definitions, unless it is an identical retry."""

import uuid

import psycopg
import pytest


def try_batch(connection, query):
    """Returns False if the write id is refused."""
    try:
        connection.execute(query)
    except psycopg.errors.InvalidParameterValue:
        connection.execute("ROLLBACK")
        return False
    return True


def format_setting(producer, sequence):
    return f"SET termflow.write_id = '{producer}:{sequence}'"


@pytest.mark.parametrize("second_sequence", [2, 1])
def test_load_through_a_new_staging_table(connection, second_sequence):
    producer = uuid.uuid4().hex
    connection.execute("CREATE TABLE events (id int)")
    for row_id, sequence in enumerate([1, second_sequence]):
        query = f"""
            CREATE TABLE staging (id int); {format_setting(producer, sequence)}; INSERT INTO staging VALUES ({row_id});
            INSERT INTO events SELECT * FROM staging; DROP TABLE staging"""
        if try_batch(connection, query):
            assert (row_id,) in connection.execute("TABLE events").fetchall()


@pytest.mark.parametrize("second_sequence", [2, 1])
def test_block_with_other_rows_for_its_second_table(connection, second_sequence):
    producer = uuid.uuid4().hex
    for row_id, sequence in enumerate([1, second_sequence]):
        query = f"""
            BEGIN; DROP TABLE IF EXISTS a, b; CREATE TABLE a (id int); CREATE TABLE b (id int);
            {format_setting(producer, sequence)}; INSERT INTO a VALUES (7); INSERT INTO b VALUES ({row_id}); COMMIT"""
        if try_batch(connection, query):
            assert connection.execute("TABLE b").fetchall() == [(row_id,)]


@pytest.mark.parametrize("second_sequence", [2, 1])
def test_block_with_other_definitions(connection, second_sequence):
    producer = uuid.uuid4().hex
    for factor, sequence in enumerate([1, second_sequence]):
        query = f"""
            BEGIN; DROP TABLE IF EXISTS t CASCADE; CREATE TABLE t (id int); {format_setting(producer, sequence)};
            INSERT INTO t VALUES (1); CREATE MATERIALIZED VIEW v AS SELECT id * {factor} FROM t; COMMIT"""
        if try_batch(connection, query):
            assert connection.execute("TABLE v").fetchall() == [(factor,)]


def test_retry_of_a_reloading_block_keeps_later_writes(connection):
    setting = format_setting(uuid.uuid4().hex, 1)
    query = f"DROP TABLE IF EXISTS t; CREATE TABLE t (id int); {setting}; INSERT INTO t VALUES (1)"
    query = f"BEGIN; {query}; COMMIT"
    connection.execute(query)
    connection.execute("INSERT INTO t VALUES (2)")
    connection.execute(query)
    assert connection.execute("TABLE t ORDER BY id").fetchall() == [(1,), (2,)]


@pytest.mark.parametrize("second_sequence", [2, 1])
def test_retry_of_a_rotation_keeps_later_writes(connection, second_sequence):
    producer = uuid.uuid4().hex
    connection.execute("CREATE TABLE t (id int); CREATE TABLE archive (id int)")
    for row_id, sequence in enumerate([1, second_sequence]):
        connection.execute(f"INSERT INTO t VALUES ({row_id})")
        query = f"""
            {format_setting(producer, sequence)}; ALTER TABLE t RENAME TO old; CREATE TABLE t (id int);
            INSERT INTO archive SELECT * FROM old; DROP TABLE old"""
        try_batch(connection, query)
    assert connection.execute("TABLE t UNION ALL TABLE archive ORDER BY id").fetchall() == [(0,), (1,)]
