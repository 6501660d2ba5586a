"""Epochs that are pinned during the drain of views that have had a few idle epochs."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

VIEW_COUNT = 24
# At a freshness of 16 s, this gives each view a few idle epochs.
PAUSE_SECONDS = 16.5


def test_pinned_epoch_is_exact_after_a_drain(start_cluster):
    cluster = start_cluster(workers=2)
    connection = cluster.connect()
    for index in range(VIEW_COUNT):
        connection.execute(f"CREATE TABLE t{index} (id int) WITH (partitions = 1)")
        connection.execute(f"INSERT INTO t{index} SELECT generate_series(1, 500000)")
        connection.execute(
            f"CREATE MATERIALIZED VIEW v{index} WITH (parallelism = 1, freshness = '16 s') AS"
            f" SELECT id, count(*) FROM t{index} GROUP BY id"
        )
        # A subscription makes the workers retain more epochs.
        with cluster.connect() as subscriber, pytest.raises(Exception, match="timeout"):
            subscriber.execute("SET statement_timeout = 100")
            with subscriber.cursor().copy(f"COPY (SUBSCRIBE v{index}) TO STDOUT") as copy:
                list(copy)
        connection.execute("FLUSH")
    stopped = threading.Event()
    pins = []

    def write_rows(index):
        with cluster.connect() as writer:
            writer.execute(f"INSERT INTO t{index} VALUES (0)")
            time.sleep(PAUSE_SECONDS)
            while not stopped.wait(0.05):
                writer.execute(f"INSERT INTO t{index} VALUES (0)")

    def pin_epochs(view):
        last_epoch, reader = None, cluster.connect()
        while not stopped.wait(0.05):
            reader.execute("BEGIN")
            epoch, offset = reader.execute(f"SELECT epoch, end_offset FROM termflow.get_epoch('{view}')").fetchone()
            if epoch == last_epoch:
                reader.execute("COMMIT")
            else:
                pins.append((view, epoch, offset - 500000, reader))
                last_epoch, reader = epoch, cluster.connect()

    with ThreadPoolExecutor(2 * VIEW_COUNT) as pool:
        futures = [pool.submit(write_rows, index) for index in range(VIEW_COUNT)]
        try:
            time.sleep(PAUSE_SECONDS + 0.5)
            connection.execute("FLUSH")
            views = connection.execute("SELECT view_name FROM termflow.tasks WHERE node_id = 'worker-1'").fetchall()
            futures += [pool.submit(pin_epochs, view) for (view,) in views]
            connection.execute("CALL termflow.drain('worker-1')")
        finally:
            stopped.set()
        for future in futures:
            future.result()
    cluster.kill_nodes("worker-1")
    results = [
        (view, epoch, expected, reader.execute(f"SELECT count FROM {view} WHERE id = 0").fetchone()[0])
        for view, epoch, expected, reader in pins
    ]
    assert [result for result in results if result[2] != result[3]] == []
