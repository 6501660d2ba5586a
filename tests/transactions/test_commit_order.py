"""No step of a commit removes rows before their copy is stored, or shows rows that the batch's definitions hide."""

import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from transactions.test_random_batches import read_state

# The writes commit without the definitions, and BEGIN keeps the error from being found first.
EARLY_COMMIT = "SHOW termflow.last_write; BEGIN; ROLLBACK; SELECT 1 / 0"


@pytest.mark.parametrize(
    "restriction",
    [
        "CREATE OR REPLACE VIEW shared AS {}",
        "DROP VIEW shared; CREATE VIEW shared AS {}; GRANT SELECT ON shared TO reader",
    ],
    ids=["replaced", "recreated"],
)
def test_reader_never_sees_a_row_that_the_narrowed_view_excludes(cluster, connection, restriction):
    connection.execute("CREATE USER reader; CREATE TABLE notes (id int); CREATE VIEW shared AS TABLE notes")
    connection.execute("GRANT SELECT ON shared TO reader")
    stop_event = threading.Event()

    def collect_rows():
        rows = set()
        with cluster.connect_as("reader") as reader:
            while not stop_event.is_set():
                rows.update(reader.execute("TABLE shared"))
        return rows

    with ThreadPoolExecutor() as executor:
        future = executor.submit(collect_rows)
        try:
            for row_id in range(30):
                definition = restriction.format(f"SELECT id FROM notes WHERE id > {row_id}")
                connection.execute(f"{definition}; INSERT INTO notes VALUES ({row_id})")
        finally:
            stop_event.set()
    assert future.result() == set()
    assert connection.execute("SELECT count(*) FROM notes").fetchone() == (30,)


@pytest.mark.parametrize("rest", ["FLUSH; SELECT 1 / 0", EARLY_COMMIT], ids=["flush", "last_write"])
def test_failed_batch_keeps_the_rows_that_it_moves_to_a_new_table(connection, rest):
    connection.execute(
        "CREATE TABLE inbox (id int PRIMARY KEY); INSERT INTO inbox VALUES (1); CREATE TABLE old (id int)"
    )
    with pytest.raises(psycopg.Error):
        connection.execute(
            f"DROP TABLE old; CREATE TABLE archive (id int); INSERT INTO archive TABLE inbox; DELETE FROM inbox; {rest}"
        )
    assert [row for rows in read_state(connection)[1].values() for row in rows] == [(1,)]


def test_failed_batch_keeps_the_values_that_it_moves_to_a_new_column(connection):
    connection.execute("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 7)")
    with pytest.raises(psycopg.Error):
        connection.execute(f"ALTER TABLE t ADD m int; UPDATE t SET m = n, n = NULL; {EARLY_COMMIT}")
    assert 7 in connection.execute("TABLE t").fetchone()


@pytest.mark.parametrize("target", ["PLANS", "ALL"])
def test_discard_commits_nothing(connection, target):
    connection.execute("CREATE TABLE t (id int)")
    with pytest.raises(psycopg.errors.DivisionByZero):
        connection.execute(f"INSERT INTO t VALUES (1); DISCARD {target}; SELECT 1 / 0")
    connection.execute(f"INSERT INTO t VALUES (2); DISCARD {target}; SELECT 1")
    assert connection.execute("TABLE t").fetchall() == [(2,)]


def test_tables_can_exchange_their_rows(connection):
    for name, rows in (("a", "(1)"), ("b", "(2), (3)"), ("buffer", "(0)")):
        connection.execute(f"CREATE TABLE {name} (id int PRIMARY KEY); INSERT INTO {name} VALUES {rows}")
    moves = [("buffer", "a"), ("a", "b"), ("b", "buffer")]
    connection.execute(
        "".join(f"DELETE FROM {target}; INSERT INTO {target} TABLE {source};" for target, source in moves)
    )
    assert read_state(connection)[1] == {"a": [(2,), (3,)], "b": [(1,)], "buffer": [(1,)]}


def test_last_write_is_the_position_in_a_new_table(connection):
    connection.execute("CREATE TABLE loads (id int); INSERT INTO loads SELECT generate_series(1, 100)")
    creation = "CREATE TABLE events (id int) WITH (partitions = 1)"
    connection.execute(f"INSERT INTO loads VALUES (0); {creation}; INSERT INTO events VALUES (1), (2)")
    assert connection.execute("SHOW termflow.last_write").fetchone() == ("0:2",)
