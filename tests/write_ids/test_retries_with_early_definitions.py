"""The identical retry of a batch changes nothing, also if its definitions and its writes commit at different points."""

import contextlib

import psycopg
import pytest

from transactions.test_random_batches import read_state

SET_ID = "SET termflow.write_id = 'loader:1'"
LOG_WRITE = "INSERT INTO history SELECT count(*) FROM prices"
RECREATION = "DROP TABLE prices; CREATE TABLE prices (id int PRIMARY KEY)"
ROTATION = "DROP TABLE IF EXISTS old; ALTER TABLE prices RENAME TO old; CREATE TABLE prices (id int PRIMARY KEY)"
SWAP = "ALTER TABLE prices RENAME TO swapped; ALTER TABLE next RENAME TO prices; ALTER TABLE swapped RENAME TO next"
SCRATCH = "CREATE TABLE scratch (id int); INSERT INTO scratch VALUES (1); INSERT INTO history TABLE scratch"


def create_case(bug_id, name, script):
    return pytest.param(script, id=name, marks=[pytest.mark.open_bug(bug_id)] if bug_id else [])


@pytest.fixture
def client(connection):
    connection.execute("CREATE TABLE prices (id int PRIMARY KEY); CREATE TABLE next (id int PRIMARY KEY)")
    connection.execute("CREATE TABLE history (id int); INSERT INTO prices VALUES (7)")
    return connection


@pytest.mark.parametrize(
    "script",
    [
        create_case(None, "drop_before_begin", f"{RECREATION}; BEGIN; INSERT INTO history VALUES (1); COMMIT"),
        create_case(None, "rotation_before_begin", f"{ROTATION}; BEGIN; INSERT INTO history VALUES (1); COMMIT"),
        create_case(None, "drop_without_begin", f"{RECREATION}; INSERT INTO history VALUES (1)"),
        create_case(None, "delete_and_flush", f"DELETE FROM prices; FLUSH; {LOG_WRITE}; {RECREATION}"),
        create_case(None, "insert_and_flush", f"INSERT INTO prices VALUES (1); FLUSH; {LOG_WRITE}; {RECREATION}"),
        create_case(None, "delete_without_flush", f"DELETE FROM prices; {LOG_WRITE}; {RECREATION}"),
        create_case("WRONG-964", "swap_and_flush", f"{SWAP}; FLUSH; {LOG_WRITE}"),
        create_case(None, "swap_without_flush", f"{SWAP}; {LOG_WRITE}"),
        create_case(None, "scratch_and_flush", f"{SCRATCH}; FLUSH; DROP TABLE scratch"),
        create_case(None, "scratch_without_flush", f"{SCRATCH}; DROP TABLE scratch"),
    ],
)
def test_retry_changes_nothing(cluster, client, script):
    with cluster.connect() as original:
        original.execute(f"{SET_ID}; {script}")
    client.execute("INSERT INTO prices VALUES (2)")
    expected = read_state(client)
    with cluster.connect() as retry, contextlib.suppress(psycopg.errors.InvalidParameterValue):
        retry.execute(f"{SET_ID}; {script}")
    assert read_state(client) == expected
