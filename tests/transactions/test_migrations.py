"""A batch that copies values, and drops or renames their source, keeps the values of concurrent writers."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import wait_until

MIGRATION_COUNT = 4
COPY = "ALTER TABLE t ADD COLUMN wide bigint; UPDATE t SET wide = n"
SWITCH = "ALTER TABLE t DROP COLUMN n; ALTER TABLE t RENAME COLUMN wide TO n"
REBUILD = (
    "CREATE TABLE next (id int PRIMARY KEY, n bigint); INSERT INTO next SELECT id, n FROM t; DROP TABLE t;"
    " ALTER TABLE next RENAME TO t"
)
MIGRATIONS = {
    "column": f"{COPY}; {SWITCH}",
    "flush": f"{COPY}; FLUSH; {SWITCH}",
    "renames": f"ALTER TABLE t DROP COLUMN IF EXISTS old; {COPY}; ALTER TABLE t RENAME COLUMN n TO old;"
    " ALTER TABLE t RENAME COLUMN wide TO n",
    "table": REBUILD,
}


@pytest.fixture
def client(connection):
    connection.execute("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (-1, 7)")
    return connection


@pytest.mark.parametrize("name", MIGRATIONS)
def test_migration_keeps_concurrent_writes(cluster, client, name):
    row_ids, acknowledged_ids, stop_event = itertools.count(), [-1], threading.Event()

    def insert_rows():
        with cluster.connect() as writer:
            while not stop_event.is_set():
                row_id = next(row_ids)
                writer.execute(f"INSERT INTO t (id, n) VALUES ({row_id}, 7)")
                acknowledged_ids.append(row_id)

    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(insert_rows) for _ in range(2)]
        try:
            for _ in range(MIGRATION_COUNT):
                min_count = len(acknowledged_ids) + 10
                assert wait_until(lambda min_count=min_count: len(acknowledged_ids) >= min_count, 60, 0.01)
                client.execute(MIGRATIONS[name])
        finally:
            stop_event.set()
    assert [future.exception() for future in futures] == [None, None]
    assert client.execute("SELECT id, n FROM t ORDER BY id").fetchall() == [
        (row_id, 7) for row_id in sorted(acknowledged_ids)
    ]


@pytest.mark.parametrize("name", ["column", "renames"])
def test_open_block_fails_after_a_migration(cluster, client, name):
    client.execute("BEGIN; INSERT INTO t VALUES (1, 7)")
    cluster.run_sql(MIGRATIONS[name])
    with pytest.raises(psycopg.errors.SerializationFailure):
        client.execute("COMMIT")
    assert client.execute("SELECT id, n FROM t").fetchall() == [(-1, 7)]


def test_block_does_not_drop_a_row_that_it_has_not_copied(cluster, client):
    client.execute(f"BEGIN; {REBUILD}")
    cluster.run_sql("INSERT INTO t VALUES (1, 7)")
    with pytest.raises(psycopg.errors.SerializationFailure, match="one query"):
        client.execute("COMMIT")
    client.execute("INSERT INTO t VALUES (2, 7)")
    client.execute(f"BEGIN; {REBUILD}; COMMIT")
    assert client.execute("SELECT id FROM t ORDER BY id").fetchall() == [(-1,), (1,), (2,)]


def test_writers_end_the_fence_of_a_stalled_migration(cluster, client):
    def run_migration():
        with cluster.connect() as migrator, migrator.pipeline() as pipeline:
            for statement in f"{COPY}; {SWITCH}; FLUSH".split("; "):
                migrator.execute(statement)
            migrator.execute("SELECT 1").fetchall()
            cluster.run_sql("INSERT INTO t VALUES (1, 7)", timeout_seconds=120)
            pipeline.sync()

    with pytest.raises(psycopg.OperationalError):
        run_migration()
    assert client.execute("SELECT id, n FROM t ORDER BY id").fetchall() == [(-1, 7), (1, 7)]
