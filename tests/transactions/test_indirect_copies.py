"""A DELETE never commits without the copy of its rows, by whichever path the batch copies them."""

import psycopg
import pytest

from transactions.test_random_batches import read_state

ARCHIVE = "CREATE TABLE archive (id int, amount int)"
SCRATCH = "CREATE TABLE scratch (id int, amount int); INSERT INTO scratch TABLE inbox"
TRANSFER = "INSERT INTO archive TABLE scratch"
AMOUNT = 700


@pytest.mark.parametrize(
    "script",
    [
        pytest.param(
            f"{ARCHIVE}; {SCRATCH}; DELETE FROM inbox; {TRANSFER}; DROP TABLE scratch",
            id="scratch_table",
        ),
        pytest.param(f"{ARCHIVE}; {SCRATCH}; {TRANSFER}; DELETE FROM inbox; DROP TABLE scratch", id="delete_last"),
        pytest.param(
            "ALTER TABLE orders ADD amount int; INSERT INTO orders TABLE inbox; DELETE FROM inbox",
            id="new_column_of_another_table",
        ),
    ],
)
def test_failed_batch_keeps_the_moved_value(connection, script):
    connection.execute("CREATE TABLE inbox (id int PRIMARY KEY, amount int); CREATE TABLE orders (id int)")
    connection.execute(f"CREATE TABLE old (id int); INSERT INTO inbox VALUES (1, {AMOUNT})")
    with pytest.raises(psycopg.Error):
        connection.execute(f"DROP TABLE old; {script}; FLUSH; SELECT 1 / 0")
    assert AMOUNT in [value for rows in read_state(connection)[1].values() for row in rows for value in row]
