"""Exits 1 if UPDATE ... RETURNING takes over 5 s, or returns wrong rows, while other sessions update the same rows."""
import sys, threading
from concurrent.futures import ThreadPoolExecutor
from harness import *
from clients_support import *

ROW_COUNT, STATEMENT_COUNT = 500, 10

with exit_on_setup_failure(), Cluster("returning_starves", 17640, workers=1) as cluster, ThreadPoolExecutor(4) as pool:
    cluster.run_sql("CREATE TABLE counters (id int PRIMARY KEY, hits int, version int)")
    cluster.run_sql(f"INSERT INTO counters SELECT id, 0, 0 FROM generate_series(1, {ROW_COUNT}) id")
    stop_event = threading.Event()

    def update_row(row_id):
        with cluster.connect() as writer:
            while not stop_event.is_set():
                writer.execute(f"UPDATE counters SET hits = hits + 1 WHERE id = {row_id}")

    writers = [pool.submit(update_row, row_id) for row_id in range(1, 1 if IS_CONTROL else 5)]
    connection, actual = cluster.connect(), []
    connection.execute("SET statement_timeout = '5s'")
    try:
        for _ in range(STATEMENT_COUNT):
            actual.append([row[0] for row in connection.execute("UPDATE counters SET version = version + 1 RETURNING version, hits")])
    except psycopg.errors.QueryCanceled as error:
        print(error)
    finally:
        stop_event.set()
    for writer in writers:
        writer.result()
    versions = cluster.run_sql("SELECT DISTINCT version FROM counters")
print(f"expected {STATEMENT_COUNT} results; actual: {len(actual)}, stored versions {versions}")
sys.exit(actual != [[version + 1] * ROW_COUNT for version in range(STATEMENT_COUNT)] or versions != [(STATEMENT_COUNT,)])
