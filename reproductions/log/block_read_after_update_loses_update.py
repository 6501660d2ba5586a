# Expected failure: WRONG-5
"""Exits 1 if two blocks that UPDATE a row and then SELECT it both commit with the same value, which PostgreSQL's row lock excludes.
With --control, the blocks read the value with RETURNING."""
from concurrent.futures import ThreadPoolExecutor
from harness import *
from log_support import *


def withdraw_amount(cluster, frontend_index):
    """Returns the balance that a committed block has read, or None."""
    try:
        with cluster.connect(frontend_index) as connection:
            connection.execute("BEGIN")
            cursor = connection.execute("UPDATE accounts SET balance = balance - 100 WHERE id = 1" + (" RETURNING balance" if IS_CONTROL else ""))
            balance = (cursor if IS_CONTROL else connection.execute("SELECT balance FROM accounts WHERE id = 1")).fetchone()[0]
            time.sleep(2)
            connection.execute("COMMIT" if balance >= 0 else "ROLLBACK")
            return balance if balance >= 0 else None
    except psycopg.errors.SerializationFailure:
        return None


with Cluster("read_after_update", 17520, workers=1, frontends=2) as cluster:
    cluster.run_sql("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
    cluster.run_sql("INSERT INTO accounts VALUES (1, 100)")
    with ThreadPoolExecutor(2) as pool:
        committed = [balance for balance in pool.map(lambda index: withdraw_amount(cluster, index), range(2)) if balance is not None]
    final_balance = cluster.run_sql("SELECT balance FROM accounts")[0][0]
print(f"expected: committed reads [0], final balance 0\nactual: committed reads {committed}, final balance {final_balance}")
sys.exit((committed, final_balance) != ([0], 0))
