"""Exits 1 if reads whose clients have disconnected during a view's rebuild occupy all connections of a frontend for over 60 s.

The clients time out and reconnect, and never have more than one connection open. With --control no checkpoint is lost.
Some clients send more input than the frontend buffers. A client that stays connected must receive all of its results.
"""
from recovery_support import *

MAX_CONNECTION_COUNT = 1000
QUERY = b"SELECT sum(n) FROM totals"
LONG_QUERY = b"SELECT length('" + b"x" * 20000 + b"')"


def send_queries(connection, queries):
    connection.pgconn.enter_pipeline_mode()
    for query in queries:
        connection.pgconn.send_query_params(query, None)
        connection.pgconn.pipeline_sync()


def read_value(connection):
    result, _, _ = (connection.pgconn.get_result() for _ in range(3))
    return result.error_message or result.get_value(0, 0)


with Cluster("abandoned_reads", 18960, workers=1) as cluster:
    cluster.run_sql("CREATE TABLE events (k integer)")
    cluster.run_sql("INSERT INTO events SELECT generate_series(1, 1000)")
    cluster.run_sql("CREATE MATERIALIZED VIEW totals AS SELECT k, count(*) AS n FROM events GROUP BY k")
    cluster.signal_node("log-0", signal.SIGSTOP)  # The rebuild lasts until the log server resumes.
    if not IS_CONTROL:
        replace_worker_disks(cluster)
    waiting_connection = cluster.connect()
    send_queries(waiting_connection, [QUERY])
    for queries in [[QUERY], [QUERY, LONG_QUERY]] * MAX_CONNECTION_COUNT:
        try:
            connection = cluster.connect()
        except psycopg.Error:
            break
        send_queries(connection, queries)
        time.sleep(0.005)
        connection.close()
    send_queries(waiting_connection, [LONG_QUERY])
    wait_until(lambda: cluster.run_sql("SELECT 1"), 70, 1)
    actual = cluster.try_sql("SELECT 1")
    cluster.signal_node("log-0", signal.SIGCONT)
    values = [read_value(waiting_connection) for _ in range(2)]
print(f"expected: [(1,)] [b'1000', b'20000']; actual: {actual} {values}")
sys.exit(actual != [(1,)] or values != [b"1000", b"20000"])
