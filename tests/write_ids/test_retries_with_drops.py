"""The retry of a batch that drops or renames something changes nothing, also if other clients have written since."""

import psycopg
import pytest

from transactions.test_commit_order import EARLY_COMMIT
from transactions.test_random_batches import read_state

SET_ID = "SET termflow.write_id = 'loader:1'"
RELOAD = "DROP TABLE IF EXISTS prices CASCADE; CREATE TABLE prices (id int PRIMARY KEY, n int)"
SCRATCH = "CREATE TABLE scratch (id int); INSERT INTO scratch VALUES (1)"
SCRIPTS = {
    "reload": f"{RELOAD}; INSERT INTO prices VALUES (1)",
    "reload_and_read": f"{RELOAD}; INSERT INTO prices VALUES (1); CREATE MATERIALIZED VIEW v AS TABLE prices;"
    " FLUSH; TABLE v",
    "scratch": f"{SCRATCH}; {RELOAD}; INSERT INTO prices SELECT id FROM scratch; DROP TABLE scratch",
    "swap": "CREATE TABLE next (id int, n int); INSERT INTO next VALUES (1); DROP TABLE prices;"
    " ALTER TABLE next RENAME TO prices",
    "staging": f"INSERT INTO prices VALUES (1); INSERT INTO events SELECT id FROM prices; {RELOAD}",
    "migration": "ALTER TABLE prices ADD COLUMN wide bigint; UPDATE prices SET wide = n + 1;"
    " ALTER TABLE prices DROP COLUMN n; ALTER TABLE prices RENAME COLUMN wide TO n",
    "archive": "DROP TABLE IF EXISTS archive; CREATE TABLE archive (id int, n int); INSERT INTO archive TABLE prices;"
    " DELETE FROM prices; DROP TABLE events; CREATE TABLE events (id int)",
    "rotation": "DROP TABLE IF EXISTS old; ALTER TABLE prices RENAME TO old; CREATE TABLE prices (id int, n int);"
    " INSERT INTO events SELECT id FROM old",
}
BLOCK_NAMES = ["reload", "scratch", "swap"]


@pytest.fixture
def client(connection):
    connection.execute("CREATE TABLE prices (id int PRIMARY KEY, n int); CREATE TABLE events (id int)")
    connection.execute("INSERT INTO prices VALUES (7, 7)")
    return connection


@pytest.mark.parametrize(
    "script",
    [*SCRIPTS.values(), *(f"BEGIN; {SCRIPTS[name]}; COMMIT" for name in BLOCK_NAMES)],
    ids=[*SCRIPTS, *(f"{name}_block" for name in BLOCK_NAMES)],
)
def test_retry_changes_nothing(client, script):
    client.execute(f"{SET_ID}; {script}")
    client.execute("INSERT INTO prices VALUES (2, 2); FLUSH")
    expected = read_state(client)
    client.execute(f"{SET_ID}; {script}")
    assert read_state(client) == expected


@pytest.mark.parametrize("table_names", [["a"], ["a", "b"]])
def test_retry_of_a_block_that_has_created_its_tables_succeeds(connection, table_names):
    creations = [f"CREATE TABLE IF NOT EXISTS {name} (id int PRIMARY KEY)" for name in table_names]
    writes = [f"INSERT INTO {name} VALUES (1); UPDATE {name} SET id = id + 1" for name in table_names]
    for _ in range(2):
        connection.execute("; ".join([SET_ID, "BEGIN", *creations, *writes, "COMMIT"]))
    assert read_state(connection)[1] == {name: [(2,)] for name in table_names}


@pytest.mark.parametrize("template", ["{}", "BEGIN; {}; COMMIT"])
def test_id_that_no_table_would_store_is_refused(client, template):
    expected = read_state(client)
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="omit the id"):
        client.execute(f"{SET_ID}; " + template.format(f"{SCRATCH}; {RELOAD}; DROP TABLE scratch"))
    assert read_state(client) == expected


@pytest.mark.parametrize("removal", ["DELETE FROM prices", "DROP TABLE prices", "ALTER TABLE prices DROP COLUMN n"])
def test_partial_retry_removes_no_row_that_was_not_copied(client, removal):
    script = f"{SET_ID}; INSERT INTO events SELECT n FROM prices; FLUSH; SELECT 1 / {{}}; {removal}"
    with pytest.raises(psycopg.errors.StatementCompletionUnknown):
        client.execute(script.format(0))
    client.execute("INSERT INTO prices VALUES (2, 2)")
    with pytest.raises(psycopg.errors.InvalidParameterValue, match="send the others as a new query"):
        client.execute(script.format(1))
    assert read_state(client)[1] == {"events": [(7,)], "prices": [(2, 2), (7, 7)]}


def test_id_is_refused_for_a_migration_whose_update_follows_its_definitions(client):
    expected = read_state(client)
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="assign only the new columns"):
        client.execute(f"{SET_ID}; " + SCRIPTS["migration"].replace("n + 1", "n, id = id + 1"))
    assert read_state(client) == expected


def test_partial_retry_does_not_add_a_column_without_its_values(client):
    script = f"{SET_ID}; ALTER TABLE prices ADD m int; UPDATE prices SET m = n"
    with pytest.raises(psycopg.errors.StatementCompletionUnknown):
        client.execute(f"{script}; {EARLY_COMMIT}")
    with pytest.raises(psycopg.errors.InvalidParameterValue):
        client.execute(script)


def test_partial_retry_completes_a_move_if_its_source_is_unchanged(client):
    script = f"{SET_ID}; INSERT INTO events SELECT n FROM prices; FLUSH; SELECT 1 / {{}}; DELETE FROM prices"
    with pytest.raises(psycopg.errors.StatementCompletionUnknown):
        client.execute(script.format(0))
    client.execute(script.format(1))
    assert read_state(client)[1] == {"events": [(7,)], "prices": []}


def test_retry_after_the_upgrade_changes_nothing(start_cluster, fourth_release):
    outcomes_by_script = {
        "INSERT INTO events VALUES (1); INSERT INTO counts VALUES (1, 1); UPDATE counts SET n = n + 1": "UPDATE 1",
        "INSERT INTO events VALUES (2); FLUSH; INSERT INTO events VALUES (3); UPDATE counts SET n = 2 * n": "UPDATE 1",
        "BEGIN; DROP TABLE IF EXISTS u; CREATE TABLE u (id int); INSERT INTO u VALUES (1); COMMIT": "COMMIT",
        SCRIPTS["reload"]: "22023",
    }

    def run_scripts():
        with cluster.connect() as connection:
            for index, script in enumerate(outcomes_by_script):
                try:
                    cursor = connection.execute(f"SET termflow.write_id = 'loader-{index}:1'; {script}")
                    yield cursor.set_result(-1).statusmessage
                except psycopg.Error as error:
                    yield error.sqlstate

    cluster = start_cluster(workers=1, release=fourth_release)
    cluster.run_sql("CREATE TABLE events (id int); CREATE TABLE counts (id int PRIMARY KEY, n int)")
    assert list(run_scripts()) == ["UPDATE 1", "UPDATE 1", "COMMIT", "INSERT 0 1"]
    cluster.run_sql("INSERT INTO prices VALUES (2); INSERT INTO u VALUES (2)")
    with cluster.connect() as connection:
        expected = read_state(connection)
    cluster.restart()
    assert list(run_scripts()) == list(outcomes_by_script.values())
    with cluster.connect() as connection:
        assert read_state(connection) == expected
