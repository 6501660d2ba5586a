"""A column whose drop has not taken effect keeps its default and its NOT NULL constraint."""

import psycopg
import pytest


@pytest.mark.parametrize("alteration", ["SELECT 1", "ALTER TABLE t DROP n"])
def test_failed_batch_stores_no_null_in_a_not_null_column(connection, alteration):
    connection.execute("CREATE TABLE t (id int PRIMARY KEY, n int NOT NULL DEFAULT 4)")
    with pytest.raises(psycopg.Error):
        connection.execute(f"{alteration}; INSERT INTO t VALUES (1); FLUSH; SELECT 1 / 0")
    result = connection.execute("TABLE t")
    outcome = ([column.name for column in result.description], result.fetchall())
    assert outcome in ((["id", "n"], []), (["id", "n"], [(1, 4)]), (["id", "n (dropped)"], [(1, None)]))
    # An UPDATE checks every NOT NULL constraint of its rows.
    connection.execute("UPDATE t SET id = id + 1")
