"""Overlapping batches that fence one table give the result of a serial order. Each test repeats a race."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

ROUND_COUNT = 50
ATTEMPT_COUNT = 8
SETUP = (
    "DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY, n int, version int); INSERT INTO t VALUES (1, 7, 0)"
)
REBUILD = (
    "CREATE TABLE next (id int PRIMARY KEY, n int, version int); INSERT INTO next SELECT id, n, version FROM t;"
    " DROP TABLE t; ALTER TABLE next RENAME TO t"
)
MIGRATION = "ALTER TABLE t ADD wide bigint; UPDATE t SET {}; ALTER TABLE t DROP n; ALTER TABLE t RENAME wide TO n"


def run_concurrently(cluster, scripts, generator):
    """Returns the SQLSTATE of each script, or None. The scripts start within 30 ms."""

    def run_script(script, delay_seconds):
        with cluster.connect() as client:
            time.sleep(delay_seconds)
            try:
                client.execute(script)
            except psycopg.Error as error:
                return error.sqlstate
            return None

    with ThreadPoolExecutor() as executor:
        return list(executor.map(run_script, scripts, [generator.uniform(0, 0.03) for _ in scripts]))


@pytest.mark.parametrize(
    "definitions",
    [
        pytest.param(
            "ALTER TABLE t RENAME version TO old; ALTER TABLE t RENAME old TO version",
            id="renames",
            marks=pytest.mark.open_bug("LOSS-969", is_intermittent=True),
        ),
        pytest.param(
            "ALTER TABLE t ADD scratch int; ALTER TABLE t DROP scratch",
            id="scratch_column",
            marks=pytest.mark.open_bug("LOSS-969", is_intermittent=True),
        ),
        pytest.param("SELECT 1", id="control"),
    ],
)
def test_rebuild_keeps_an_acknowledged_update(cluster, connection, definitions):
    generator = random.Random(0)
    for _ in range(ROUND_COUNT):
        connection.execute(SETUP)
        outcomes = run_concurrently(cluster, [REBUILD, f"UPDATE t SET n = n + 1; {definitions}"], generator)
        if outcomes[1] is None:
            assert connection.execute("SELECT n FROM t", prepare=False).fetchall() == [(8,)], outcomes


@pytest.mark.parametrize(
    "assignments",
    [
        pytest.param(
            "wide = n + 1, version = version + 1",
            id="two_assignments",
            marks=pytest.mark.open_bug("WRONG-970", is_intermittent=True),
        ),
        pytest.param("wide = n + 1", id="one_assignment"),
    ],
)
def test_overlapping_attempts_migrate_once(cluster, connection, assignments):
    generator = random.Random(0)
    script = f"SET termflow.write_id = 'migrator:1'; {MIGRATION.format(assignments)}"
    for _ in range(ROUND_COUNT):
        connection.execute(SETUP)
        outcomes = run_concurrently(cluster, [script] * ATTEMPT_COUNT, generator)
        if None in outcomes:
            assert connection.execute("SELECT n FROM t", prepare=False).fetchall() == [(8,)], outcomes
