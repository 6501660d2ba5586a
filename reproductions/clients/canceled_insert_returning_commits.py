# Expected failure: WRONG-3
"""Exits 1 if an INSERT ... RETURNING that fails with 57014, after statement_timeout or a cancel request, has stored its row."""
import sys, threading
from harness import *
from clients_support import *

RETURNING = "" if IS_CONTROL else " RETURNING id"

def insert_during_log_pause(table, row_id, uses_cancel_request):
    """Returns the SQLSTATE, or None on success. The log server pauses for 0.8 s, as in a slow sync or an election."""
    with cluster.connect() as connection:
        connection.execute(f"INSERT INTO {table} VALUES ({-row_id})")
        if uses_cancel_request:
            threading.Timer(0.3, connection.cancel).start()
        else:
            connection.execute("SET statement_timeout = 300")
        cluster.signal_node("log-0", signal.SIGSTOP)
        resumption = threading.Timer(0.8, cluster.signal_node, ["log-0", signal.SIGCONT])
        resumption.start()
        try:
            connection.execute(f"INSERT INTO {table} VALUES ({row_id}){RETURNING}")
        except psycopg.Error as error:
            return error.sqlstate
        finally:
            resumption.join()

with exit_on_setup_failure(), Cluster("canceled_returning", 17580, workers=1) as cluster:
    cluster.run_sql("CREATE TABLE events (id int)")
    cluster.run_sql("CREATE TABLE orders (id int PRIMARY KEY)")
    violation_count = 0
    for table in ["events", "orders"]:
        for row_id, uses_cancel_request in [(1, False), (2, True)]:
            sqlstate = insert_during_log_pause(table, row_id, uses_cancel_request)
            time.sleep(1)
            actual = cluster.run_sql(f"SELECT count(*) FROM {table} WHERE id = {row_id}")[0][0]
            expected = 0 if sqlstate else 1
            print(f"{table}, {'cancel request' if uses_cancel_request else 'statement_timeout'}: SQLSTATE {sqlstate}, rows expected={expected} actual={actual}")
            violation_count += actual != expected and sqlstate != "40003"
sys.exit(violation_count > 0)
