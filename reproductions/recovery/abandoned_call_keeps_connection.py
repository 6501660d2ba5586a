"""Exits 1 if a CALL that polls the coordinator keeps its connection after its client has disconnected (HANG-37).

The drain waits, because its only destination is paused. Each poll is answered at once, so no single wait is long.
With --control, the client stays, and so must its connection.
"""
from recovery_support import *

with Cluster("abandoned_call", 18980, workers=2) as cluster:
    cluster.run_sql("CREATE TABLE events (k integer)")
    cluster.run_sql("CREATE MATERIALIZED VIEW totals WITH (parallelism = 2) AS SELECT k, count(*) AS n FROM events GROUP BY k")
    frontend_pid = cluster.find_pid("frontend-0")
    connection, notices = cluster.connect(), []
    connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))

    def is_waiting():
        connection.pgconn.consume_input()
        return connection.pgconn.is_busy() and any("waiting for another worker" in notice for notice in notices)

    cluster.signal_node("worker-1", signal.SIGSTOP)
    try:
        connection.pgconn.send_query(b"CALL termflow.drain('worker-0')")
        require_condition(wait_until(is_waiting, 30, 0.1), "the drain waits for another worker")
        require_condition(count_connection_threads(frontend_pid) == 1, "the drain has the only connection")
        expected = int(IS_CONTROL)
        if not IS_CONTROL:
            connection.close()
        wait_until(lambda: count_connection_threads(frontend_pid) == 0, 10, 0.1)
        actual = count_connection_threads(frontend_pid)
    finally:
        cluster.signal_node("worker-1", signal.SIGCONT)
print(f"expected: {expected} connections; actual: {actual}")
sys.exit(actual != expected)
