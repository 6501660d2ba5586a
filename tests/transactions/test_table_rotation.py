"""A write that used a table's old name precedes every statement that uses the new one.

Each batch renames t, creates it again, and returns the rows of the renamed table, while other clients insert into t.
"""

import contextlib
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import wait_until

WRITER_COUNT = 4
ROTATION_COUNT = 8
CREATION = "CREATE TABLE t (id int PRIMARY KEY)"
ROTATION = f"ALTER TABLE t RENAME TO old; {CREATION}"
VIEW_CREATION = "CREATE MATERIALIZED VIEW v AS TABLE t"
VIEW_READ = f"FLUSH; TABLE v; DROP MATERIALIZED VIEW v; {VIEW_CREATION}"


def insert_rows(cluster, ids, acknowledged_ids, stop_event):
    with cluster.connect() as connection:
        while not stop_event.is_set():
            row_id = next(ids)
            with contextlib.suppress(psycopg.Error):
                connection.execute(f"INSERT INTO t VALUES ({row_id})")
                acknowledged_ids.append(row_id)


def read_ids(connection, query):
    cursor = connection.execute(query, prepare=False)
    return {row_id for result in cursor.results() if result.description for (row_id,) in result.fetchall()}


@pytest.mark.parametrize(
    "query",
    [
        pytest.param(f"{ROTATION}; TABLE old; DROP TABLE old CASCADE", id="select"),
        pytest.param(f"{ROTATION}; {VIEW_READ}; DROP TABLE old", id="flush_before_drop"),
        pytest.param(f"{ROTATION}; DELETE FROM old RETURNING id; DROP TABLE old CASCADE", id="delete"),
        pytest.param(
            f"{ROTATION}; CREATE MATERIALIZED VIEW w AS TABLE old; TABLE w; DROP TABLE old CASCADE", id="new_view"
        ),
        pytest.param(f"DROP TABLE IF EXISTS old; {ROTATION}; {VIEW_READ}", id="flush_after_drop"),
    ],
)
def test_rotation_returns_every_acknowledged_row(cluster, connection, query):
    connection.execute(f"{CREATION}; {VIEW_CREATION}")
    ids, acknowledged_ids, returned_ids, stop_event = itertools.count(), [], set(), threading.Event()
    with ThreadPoolExecutor(WRITER_COUNT) as pool:
        for _ in range(WRITER_COUNT):
            pool.submit(insert_rows, cluster, ids, acknowledged_ids, stop_event)
        try:
            for _ in range(ROTATION_COUNT):
                min_count = len(acknowledged_ids) + 20
                wait_until(lambda min_count=min_count: len(acknowledged_ids) >= min_count, 30, 0.01)
                returned_ids |= read_ids(connection, query)
        finally:
            stop_event.set()
    missing_ids = set(acknowledged_ids) - returned_ids - read_ids(connection, "TABLE t")
    assert not missing_ids, f"{len(missing_ids)} of {len(acknowledged_ids)} acknowledged rows are missing"


@pytest.mark.parametrize("drop_index", [3, 0])
def test_table_exists_throughout_a_rotation(cluster, connection, drop_index):
    connection.execute(f"{CREATION}; CREATE TABLE older (id int)")
    statements = ["ALTER TABLE t RENAME TO old", CREATION, "TABLE old"]
    statements.insert(drop_index, "DROP TABLE older")
    with connection.pipeline():
        for statement in statements:
            cursor = connection.execute(statement)
            if statement == "TABLE old":
                cursor.fetchall()
                result = cluster.try_sql("INSERT INTO t VALUES (1)")
    assert result == "INSERT 0 1"
