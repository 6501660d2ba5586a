"""Exits 1 if random queries, pipelines and blocks with savepoints give other tags, rows, errors or table contents than on PostgreSQL."""
import random, sys
from psycopg import pq
from harness import *
from clients_support import *

BATCH_COUNT = 1500
TABLES = {"plain": "a int, b int, amount int NOT NULL", "keyed": "a int PRIMARY KEY, b int, amount int NOT NULL",
          "pairs": "a int, b int, amount int NOT NULL, PRIMARY KEY (a, b)", "floats": "a float8 PRIMARY KEY, b int, amount int NOT NULL"}
generator = random.Random(int(os.environ.get("SEED", 1)))


def create_statement(table):
    a, b, amount = generator.randrange(12), generator.randrange(2), generator.randrange(5)
    keys = generator.sample(range(12), generator.choice([1, 1, 3]))
    insert = f"INSERT INTO {table} VALUES " + ", ".join(f"({key}, {b}, {'NULL' if len(keys) == 1 and generator.random() < 0.05 else amount})" for key in keys)
    condition = generator.choice([f"a = {a}", f"a = {a} AND b = {b}", f"a = {a}::bigint AND b = {b}", f"a IN ({a}, {keys[0]})", f"amount = {amount}", f"a > {a}"])
    statements = [insert, insert, insert + " RETURNING a, amount", f"SELECT * FROM {table} WHERE {condition}", f"SELECT 1 / {generator.randrange(6)}",
                  f"SELECT count(*), sum(amount) FROM {table}"]
    if table != "plain":
        conflict = f"{insert} ON CONFLICT ({'a, b' if table == 'pairs' else 'a'})"
        statements += [f"{conflict} DO NOTHING", f"{conflict} DO UPDATE SET amount = {table}.amount + 1",
                       f"{conflict} DO UPDATE SET amount = 0 WHERE {table}.amount > 1 RETURNING a, amount",
                       f"UPDATE {table} SET amount = (amount + 1) % 5 WHERE {condition}", f"UPDATE {table} SET amount = 4 / amount WHERE {condition}",
                       f"UPDATE {table} SET amount = 3 WHERE {condition} RETURNING a, b", f"UPDATE {table} SET a = {keys[0]} WHERE a = {a} AND b = {b}",
                       *[f"DELETE FROM {table} WHERE {condition}"] * 3]
    return generator.choice(statements)


def create_batches():
    """Returns lists of statements: one outside a block, or those of a whole block."""
    table = generator.choice(list(TABLES))
    if generator.random() < 0.5:
        tables = [table, generator.choice([table, *TABLES])]
        return [[create_statement(generator.choice(tables)) for _ in range(generator.randint(1, 6))]]
    batches = [[create_statement(table) for _ in range(generator.choice([0, 0, 1]))] + ["BEGIN", "SAVEPOINT step"]]
    for _ in range(generator.randint(1, 6)):
        batches.append([create_statement(table) for _ in range(generator.randint(1, 3))] + ["SAVEPOINT step"] * generator.choice([0, 1, 1]))
        batches += [["ROLLBACK TO step"]] * generator.choice([0, 1, 1])
    return batches + [[generator.choice(["COMMIT", "COMMIT", "ROLLBACK"])]]


def run_batch(connection, statements, flushes):
    """Sends a simple query if flushes is None, and otherwise a pipeline with a Flush after each marked statement."""
    if flushes is None:
        connection.send_query(";".join(statements).encode())
        results = list(iter(connection.get_result, None))
    else:
        connection.enter_pipeline_mode()
        for statement, has_flush in zip(statements, flushes):
            connection.send_query_params(statement.encode(), None)
            if has_flush:
                connection.send_flush_request()
        connection.pipeline_sync()
        results = []
        while (result := connection.get_result()) is None or result.status != pq.ExecStatus.PIPELINE_SYNC:
            results += [result] * (result is not None and result.status != pq.ExecStatus.PIPELINE_ABORTED)
        connection.exit_pipeline_mode()
    return [result.error_field(pq.DiagnosticField.SQLSTATE) or (result.command_status, sorted(
        [result.get_value(row, column) for column in range(result.nfields)] for row in range(result.ntuples))) for result in results]


with exit_on_setup_failure(), PostgresServer(17449) as postgres, Cluster("random_batches", 17440, workers=1) as cluster:
    connections = [connect_to_port(port) for port in (postgres.port, cluster.port)]
    for connection in connections:
        connection.execute(";".join(f"CREATE TABLE {table} ({columns})" for table, columns in TABLES.items()))
    mismatch = None
    for _ in range(BATCH_COUNT):
        history = []
        for statements in create_batches() + [[f"TABLE {table}" for table in TABLES]]:
            flushes = generator.choice([None, [False] * len(statements), [generator.random() < 0.4 for _ in statements]])
            expected, actual = (run_batch(connection.pgconn, statements, flushes) for connection in connections)
            history.append(f"{statements}, flushes={flushes}\n  expected={expected}\n  actual=  {actual}")
            if expected != actual:
                mismatch = "\n".join(history)
                break
        if mismatch:
            break
print(mismatch or f"{BATCH_COUNT} transactions equal PostgreSQL's")
sys.exit(mismatch is not None)
