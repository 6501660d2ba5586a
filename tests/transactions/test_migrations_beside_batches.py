"""A migration in one query and its concurrent writers wait for each other, and neither is applied in part."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import wait_until

MIGRATION_COUNT = 20
WRITER_COUNT = 3
WRITE = "INSERT INTO t (id, n, version) VALUES ({0}, 7, 0)"
MIGRATION = (
    "ALTER TABLE t ADD wide bigint; UPDATE t SET {}; ALTER TABLE t DROP n; ALTER TABLE t RENAME COLUMN wide TO n"
)


@pytest.mark.parametrize(
    ("assignments", "write"),
    [
        pytest.param("wide = n, version = version + 1", WRITE, id="two_assignments"),
        pytest.param(
            "wide = n",
            "INSERT INTO history VALUES ({0}); " + WRITE,
            id="writer_of_two_tables",
            marks=pytest.mark.open_bug("PROMISE-968"),
        ),
        pytest.param("wide = n", WRITE, id="control"),
    ],
)
def test_no_batch_is_applied_in_part(cluster, connection, assignments, write):
    connection.execute("CREATE TABLE t (id int PRIMARY KEY, n int, version int); CREATE TABLE history (id int)")
    row_ids, acknowledged_ids, errors, stop_event = itertools.count(), [], [], threading.Event()

    def insert_rows():
        with cluster.connect() as writer:
            while not stop_event.is_set():
                row_id = next(row_ids)
                try:
                    writer.execute(write.format(row_id))
                except psycopg.errors.StatementCompletionUnknown as error:
                    errors.append(str(error))
                    return
                acknowledged_ids.append(row_id)

    with ThreadPoolExecutor() as executor, cluster.connect() as migrator:
        futures = [executor.submit(insert_rows) for _ in range(WRITER_COUNT)]
        try:
            for _ in range(MIGRATION_COUNT):
                min_count = len(acknowledged_ids) + 10
                wait_until(lambda min_count=min_count: errors or len(acknowledged_ids) >= min_count, 60, 0.01)
                migrator.execute(MIGRATION.format(assignments))
        except psycopg.errors.StatementCompletionUnknown as error:
            errors.append(str(error))
        finally:
            stop_event.set()
    for future in futures:
        future.result()
    assert errors == []
