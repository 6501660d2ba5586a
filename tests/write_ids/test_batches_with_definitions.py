"""Checks that the retry of a batch with definitions applies none of its writes twice."""

import uuid

import psycopg
import pytest


@pytest.mark.parametrize(
    ("before", "after"),
    [
        ("CREATE TABLE IF NOT EXISTS staging (n int)", "SELECT 1"),
        ("DROP TABLE IF EXISTS staging; CREATE TABLE staging (n int)", "SELECT 1"),
        ("CREATE TABLE staging (n int)", "DROP TABLE staging"),
    ],
    ids=["kept", "recreated", "temporary"],
)
def test_retry_through_a_staging_table_writes_once(connection, before, after):
    connection.execute("CREATE TABLE events (id int)")
    template = (
        f"{before}; SET termflow.write_id = '{uuid.uuid4().hex}:{{}}'; INSERT INTO staging VALUES (1); "
        f"INSERT INTO events VALUES (9); {after}"
    )
    for sequence in (1, 1, 2):
        connection.execute(template.format(sequence))
        assert connection.execute("SELECT count(*) FROM events").fetchone() == (sequence,)


@pytest.mark.parametrize("later_table", ["events", "amounts"])
def test_retry_of_a_script_that_creates_a_view_writes_once(connection, later_table):
    connection.execute("CREATE TABLE events (n bigint); CREATE TABLE amounts (n bigint)")
    connection.execute("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM amounts")
    script = (
        f"SET termflow.write_id = '{uuid.uuid4().hex}:1'; INSERT INTO amounts VALUES (-1); "
        f"CREATE MATERIALIZED VIEW IF NOT EXISTS copied AS TABLE total; INSERT INTO {later_table} TABLE copied"
    )
    connection.execute(script)
    try:
        connection.execute(script)
    except psycopg.Error as error:
        assert error.sqlstate == "22023"
    assert connection.execute("SELECT n FROM amounts UNION ALL TABLE events ORDER BY 1").fetchall() == [(-1,), (1,)]
