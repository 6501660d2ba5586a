"""An identical retry of a rotation keeps the rows that were acknowledged since the first attempt."""

import contextlib
import uuid

import psycopg
import pytest

COPY_STEPS = {
    "direct": "INSERT INTO archive SELECT * FROM old",
    "flush": "INSERT INTO archive SELECT * FROM old; FLUSH",
    "show": "INSERT INTO archive SELECT * FROM old; SHOW termflow.last_write",
    "plain_view": "CREATE VIEW s AS TABLE old; INSERT INTO archive SELECT * FROM s",
    "materialized_view": "CREATE MATERIALIZED VIEW s AS TABLE old; INSERT INTO archive SELECT * FROM s",
    "running_view": "CREATE MATERIALIZED VIEW s AS TABLE old; FLUSH; INSERT INTO archive SELECT * FROM s",
    "second_write": "INSERT INTO archive VALUES (-1); INSERT INTO archive SELECT * FROM old",
    "second_table": "INSERT INTO runs VALUES (1); INSERT INTO archive SELECT * FROM old",
    "staging": "INSERT INTO runs VALUES (1); CREATE TABLE s (id int); INSERT INTO s SELECT * FROM old;"
    " INSERT INTO archive SELECT * FROM s; DROP TABLE s",
    "staging_first": "CREATE TABLE s (id int); INSERT INTO s SELECT * FROM old;"
    " INSERT INTO archive SELECT * FROM s; DROP TABLE s",
}


@pytest.mark.parametrize("second_sequence", [2, 1])
@pytest.mark.parametrize("step_name", COPY_STEPS)
def test_retry_of_a_rotation_keeps_later_writes(connection, step_name, second_sequence):
    producer = uuid.uuid4().hex
    connection.execute("CREATE TABLE t (id int); CREATE TABLE archive (id int); CREATE TABLE runs (id int)")
    for row_id, sequence in enumerate([1, second_sequence]):
        connection.execute(f"INSERT INTO t VALUES ({row_id})")
        with contextlib.suppress(psycopg.errors.InvalidParameterValue, psycopg.errors.StatementCompletionUnknown):
            connection.execute(f"""
                SET termflow.write_id = '{producer}:{sequence}'; ALTER TABLE t RENAME TO old; CREATE TABLE t (id int);
                {COPY_STEPS[step_name]}; DROP TABLE old CASCADE""")
    tables = connection.execute("SELECT tablename FROM pg_tables WHERE schemaname = 'public'").fetchall()
    rows = [row for (name,) in tables if name != "runs" for row in connection.execute(f'TABLE "{name}"')]
    assert sorted(row for row in rows if row != (-1,)) == [(0,), (1,)]
