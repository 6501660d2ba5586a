"""Exits 1 if, in one query, SET LOCAL outlives COMMIT, or ROLLBACK keeps a SET that preceded BEGIN.

With --control each query starts with BEGIN.
"""
import sys
from harness import *
from clients_support import *

QUERIES = ["SET LOCAL timezone = 'Asia/Tokyo'; COMMIT; SELECT extract(epoch FROM timestamptz '2020-01-01')::bigint",
           "SET timezone = 'Asia/Tokyo'; BEGIN; ROLLBACK; SHOW timezone",
           "SET TRANSACTION READ ONLY; COMMIT; SHOW transaction_read_only"]


def fetch_last_result(port, query):
    with connect_to_port(port) as connection:
        cursor = connection.execute("BEGIN; " + query if IS_CONTROL else query)
        while cursor.nextset():
            pass
        return cursor.fetchone()[0]


with exit_on_setup_failure(), PostgresServer(17850), Cluster("settings_in_batch", 17840, workers=1):
    expected, actual = ([fetch_last_result(port, query) for query in QUERIES] for port in (17850, 17840))
print(f"expected={expected} actual={actual}")
sys.exit(actual != expected)
