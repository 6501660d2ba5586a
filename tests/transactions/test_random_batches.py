"""Compares random batches of definitions, writes and failing statements with PostgreSQL, in rows and catalog.

The names that start with "m" are materialized views. PostgreSQL gets a plain view for each, which is always current.
"""

import contextlib
import random

import psycopg
import pytest

TABLES = ["t1", "t2", "t3", "t4"]
VIEWS = ["m1", "m2", "m3", "v1", "v2"]
BATCH_COUNT = 40
COLUMNS_QUERY = """
    SELECT c.relname::text, a.attname::text, a.attnotnull, obj_description(c.oid, 'pg_class')
    FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace JOIN pg_attribute a ON a.attrelid = c.oid
    WHERE n.nspname = 'public' AND c.relkind IN ('r', 'v', 'm') AND a.attnum > 0 AND NOT a.attisdropped
    ORDER BY c.relname::text, a.attnum"""


def read_columns(client):
    return client.execute(COLUMNS_QUERY).fetchall()


def read_state(client):
    columns = read_columns(client)
    names = sorted({column[0] for column in columns})
    return columns, {name: sorted(client.execute(f'TABLE "{name}"').fetchall(), key=repr) for name in names}


def get_kind(name):
    return {"t": "TABLE", "m": "MATERIALIZED VIEW", "v": "VIEW"}[name[0]]


def translate_statement(statement):
    return statement.replace("MATERIALIZED VIEW", "VIEW")


def create_statement(generator, postgres):
    """Returns a statement that is likely to succeed in the open transaction of postgres."""
    names = sorted({column[0] for column in read_columns(postgres)})
    tables = [name for name in names if name in TABLES]
    free_table = generator.choice([name for name in TABLES if name not in names] or TABLES)
    free_view = generator.choice([name for name in VIEWS if name not in names] or VIEWS)
    key = generator.choice(["", " PRIMARY KEY"])
    creation = f"CREATE TABLE {generator.choice(['', 'IF NOT EXISTS '])}{free_table} (id int{key}, n int NOT NULL)"
    if not tables:
        return creation
    table, relation, number = generator.choice(tables), generator.choice(names), generator.randrange(1, 60)
    column = generator.choice(["a", "b"])
    new_name = generator.choice([name for name in TABLES + VIEWS if name[0] == relation[0]])
    choices = [
        (3, creation),
        (5, f"INSERT INTO {table} (id, n) VALUES ({number}, {number % 7})"),
        (1, f"INSERT INTO {table} (id, n) SELECT max(id) + 100, 1 FROM {generator.choice(tables)} HAVING count(*) > 0"),
        (2, f"TABLE {table}"),
        (3, f"CREATE {get_kind(free_view)} {free_view} AS SELECT id, n FROM {relation} WHERE n <> {number % 7}"),
        (1, f"CREATE {get_kind(free_view)} {free_view} AS SELECT * FROM {table}"),
        (2, f"DROP {get_kind(relation)} {relation}{generator.choice(['', ' CASCADE', ' CASCADE'])}"),
        (2, f"ALTER TABLE {table} ADD {column} {generator.choice(['int NOT NULL DEFAULT 5', 'text', 'bigint'])}"),
        (1, f"ALTER TABLE {table} DROP IF EXISTS {column} CASCADE"),
        (2, f"ALTER {get_kind(relation)} {relation} RENAME TO {new_name}"),
        (1, f"COMMENT ON {get_kind(relation)} {relation} IS 'comment {number}'"),
    ]
    has_key = postgres.execute("SELECT 1 FROM pg_index WHERE indrelid = %s::regclass", [table]).fetchall()
    if has_key:
        choices += [
            (3, f"UPDATE {table} SET n = n + 1 WHERE id < {number}"),
            (1, f"UPDATE {table} SET {column} = {generator.choice(['NULL', '7'])}"),
            (1, f"DELETE FROM {table} WHERE id > {number}"),
            (1, f"INSERT INTO {table} (id, n) VALUES ({number}, 0) ON CONFLICT (id) DO UPDATE SET n = 9"),
        ]
    return generator.choices([text for _, text in choices], [weight for weight, _ in choices])[0]


def create_batch(generator, postgres):
    """Half of the batches have a failing statement. postgres is unchanged afterwards."""
    statements = []
    with postgres.transaction(force_rollback=True):
        length = generator.randrange(2, 9)
        while len(statements) < length:
            statement = create_statement(generator, postgres)
            try:
                with postgres.transaction():
                    postgres.execute(translate_statement(statement))
            except psycopg.Error:
                if generator.random() < 0.2:
                    return [*statements, statement, "SELECT 1"]
            else:
                statements.append(statement)
    if generator.random() < 0.3:
        statements.append(generator.choice(["SELECT 1 / 0", "DROP TABLE missing", "CREATE TABLE x (a int, a int)"]))
    return statements


def read_result(cursor):
    return sorted(cursor.fetchall(), key=repr) if cursor.description else cursor.rowcount


def run_batch(client, statements, mode):
    """Returns the SQLSTATE of the error, or the result of each statement."""
    try:
        if mode == "query":
            cursor = client.execute("; ".join(statements))
            results = [read_result(cursor)]
            while cursor.nextset():
                results.append(read_result(cursor))
            return results
        with client.pipeline() if mode == "pipeline" else client.transaction():
            cursors = [client.execute(statement) for statement in statements]
        return [read_result(cursor) for cursor in cursors]
    except psycopg.Error as error:
        with contextlib.suppress(psycopg.Error):
            client.rollback()
        return error.sqlstate


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("mode", ["query", "pipeline", "block"])
def test_batches_equal_postgres(connection, postgres, mode, seed):
    generator = random.Random(f"{mode} {seed}")
    connection.prepare_threshold = postgres.prepare_threshold = None
    outcome_types = []
    for _ in range(BATCH_COUNT):
        statements = create_batch(generator, postgres)
        actual = run_batch(connection, statements, mode)
        # A block refuses what it cannot commit atomically.
        if mode != "block" or actual not in ("25001", "0A000"):
            assert actual == run_batch(postgres, list(map(translate_statement, statements)), mode), statements
            outcome_types.append(type(actual))
        connection.execute("FLUSH")
        assert read_state(connection) == read_state(postgres), statements
    assert min(outcome_types.count(list), outcome_types.count(str)) >= 2
