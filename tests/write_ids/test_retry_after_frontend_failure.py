"""A retry that succeeds has completed its migration, wherever the frontend of the original was killed."""

import contextlib
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import wait_until

ROW_COUNT = 5_000
MIGRATION = (
    "SET termflow.write_id = 'migrator:1'; ALTER TABLE t ADD wide bigint; UPDATE t SET wide = n, version = 1;"
    " ALTER TABLE t DROP n; ALTER TABLE t RENAME wide TO n"
)
COLUMN_NAMES = ["id", "version", "n"]


def list_column_names(connection):
    return [column.name for column in connection.execute("SELECT * FROM t LIMIT 0", prepare=False).description]


@pytest.mark.open_bug("WRONG-972", is_intermittent=True)
def test_retry_completes_the_migration_or_fails(start_cluster):
    cluster = start_cluster(workers=1, frontends=2)
    cluster.run_sql("CREATE TABLE t (id int PRIMARY KEY, n int, version int)")
    cluster.run_sql(f"INSERT INTO t SELECT id, 7, 0 FROM generate_series(1, {ROW_COUNT}) id")
    frontend_pid = cluster.find_pid(min(cluster.list_nodes("frontend")))
    with cluster.connect(1) as client:
        old_names = list_column_names(client)
        with ThreadPoolExecutor() as executor:
            executor.submit(cluster.try_sql, MIGRATION)
            wait_until(lambda: list_column_names(client) != old_names, 60, 0.001)
            os.kill(frontend_pid, signal.SIGKILL)
        with contextlib.suppress(psycopg.Error):
            client.execute(MIGRATION)
            value_count = client.execute("SELECT count(n) FROM t").fetchone()[0]
            assert (list_column_names(client), value_count) == (COLUMN_NAMES, ROW_COUNT)
