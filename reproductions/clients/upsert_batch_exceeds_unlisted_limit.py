"""An executemany of 60,000 upserts of 30 integer columns exceeds a transaction limit that no document lists.

The rows take 14 MiB of the documented 192 MiB, and docs/clients.md allows "any number" of writes. Each execution counts
the same ON CONFLICT expressions again. A block fails with 54000. Outside a block the batch commits in parts, so
a bad last row leaves the earlier parts stored. --control sends the same rows without ON CONFLICT.
"""
import sys
import psycopg
from clients_support import IS_CONTROL, exit_on_setup_failure
from harness import Cluster

ROW_COUNT = 60_000
COLUMNS = [f"c{index}" for index in range(30)]


def load_rows(connection, table, rows, is_block):
    """Returns the error or None, and the table's row count."""
    connection.execute(f"CREATE TABLE {table} (id integer PRIMARY KEY, {', '.join(f'{name} integer' for name in COLUMNS)})")
    statement = f"INSERT INTO {table} VALUES (%s{', %s' * len(COLUMNS)})"
    if not IS_CONTROL:
        statement += " ON CONFLICT (id) DO UPDATE SET " + ", ".join(f"{name} = excluded.{name}" for name in COLUMNS)
    failure = None
    connection.autocommit = not is_block
    try:
        connection.cursor().executemany(statement, rows)
        connection.commit()
    except psycopg.Error as error:
        failure = f"{error.sqlstate} {error}"
        connection.rollback()
    connection.autocommit = True
    return failure, connection.execute(f"SELECT count(*) FROM {table}").fetchone()[0]


with exit_on_setup_failure(), Cluster("upsert_batch_limit", 27500, workers=1) as cluster, cluster.connect() as connection:
    rows = [(index, *[1] * len(COLUMNS)) for index in range(ROW_COUNT)]
    block_error, block_count = load_rows(connection, "in_block", rows, True)
    batch_error, batch_count = load_rows(connection, "failed_batch", rows + [(None, *rows[0][1:])], False)
print(f"block: {block_count} rows, error {block_error}\nbatch with a NULL key: {batch_count} rows, error {batch_error}")
sys.exit(int(block_count != ROW_COUNT or batch_count != 0))
