"""Random batches with a write id fail after each commit in turn, and are retried after another client's write.

PostgreSQL gives the expected rows: those of one execution, with the other write at the point of the failure.
"""

import random

import pytest

from transactions.test_random_batches import read_state, run_batch

BATCH_COUNT = 8
KEYED_TABLES = ["a", "b"]
TABLES = [*KEYED_TABLES, "events"]
SETUP = """
    DROP TABLE IF EXISTS a, b, events, copied;
    CREATE TABLE a (id int PRIMARY KEY, n int); CREATE TABLE b (id int PRIMARY KEY, n int);
    CREATE TABLE events (id int, n int); INSERT INTO a VALUES (1, 1), (2, 2); INSERT INTO b VALUES (3, 3)"""
OTHER_WRITE = "INSERT INTO a VALUES ({0}, 0); INSERT INTO b VALUES ({0} + 1, 0); INSERT INTO events VALUES ({0}, 0)"


def create_statement(generator, row_id):
    source, keyed = generator.choice(TABLES), generator.choice(KEYED_TABLES)
    return generator.choice(
        [
            f"INSERT INTO {generator.choice(TABLES)} VALUES ({row_id}, 1)",
            f"INSERT INTO events SELECT id, n FROM {source}",
            f"INSERT INTO {keyed} SELECT id, max(n) FROM {source} GROUP BY id ON CONFLICT (id) DO NOTHING",
            f"UPDATE {keyed} SET n = n + {row_id}",
            f"DELETE FROM {keyed} WHERE id % 2 = {row_id % 2}",
        ]
    )


def create_parts(generator):
    """Returns the statements between two commits."""
    row_ids = iter(range(10, 100))
    parts = [
        [create_statement(generator, next(row_ids)) for _ in range(generator.randint(1, 4))]
        for _ in range(generator.randint(2, 3))
    ]
    if generator.random() < 0.3:
        parts[-1] += [
            "DROP TABLE IF EXISTS copied",
            "CREATE TABLE copied (id int, n int)",
            "INSERT INTO copied TABLE a",
        ]
    return parts


def run_attempt(connection, mode, parts, failing_index=None, flushes=True):
    """Returns the SQLSTATE, or None. A query is not part of a write id's digest, so the attempts are identical."""
    statements = ["SET termflow.write_id = 'loader:1'"]
    for index, part in enumerate(parts):
        statements += part + ["FLUSH"] * flushes + ["SELECT 1 / 0"] * (index == failing_index)
    result = run_batch(connection, statements, mode)
    return result if isinstance(result, str) else None


def run_parts(postgres, parts):
    for part in parts:
        postgres.execute("; ".join(part))


@pytest.mark.parametrize("mode", ["query", "pipeline"])
def test_attempts_add_up_to_one_execution(connection, postgres, mode):
    generator = random.Random(mode)
    connection.prepare_threshold = postgres.prepare_threshold = None
    outcomes = []
    for _ in range(BATCH_COUNT):
        parts = create_parts(generator)
        for failing_index in range(len(parts) - 1):
            for client in (connection, postgres):
                client.execute(SETUP)
            assert run_attempt(connection, mode, parts, failing_index) == "40003", parts
            run_parts(postgres, parts[: failing_index + 1])
            # The first retry commits at other statements than its original, half of the time.
            for row_id, flushes in [(100, generator.random() < 0.5), (200, True)]:
                for client in (connection, postgres):
                    client.execute(OTHER_WRITE.format(row_id))
                outcome = run_attempt(connection, mode, parts, flushes=flushes)
                if row_id == 100:
                    outcomes.append(outcome)
                    if outcome is None:
                        run_parts(postgres, parts[failing_index + 1 :])
                    elif outcome == "40003":
                        run_parts(postgres, parts[failing_index + 1 : -1])
                assert (outcome is None) == (outcomes[-1] is None), parts
                assert read_state(connection) == read_state(postgres), (parts, failing_index, outcome)
                if outcome is not None:
                    break
    assert set(outcomes) <= {None, "22023", "40003"}
    assert outcomes.count(None) >= 2
