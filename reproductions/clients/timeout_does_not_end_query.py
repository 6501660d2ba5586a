# Expected failure: HANG-13
"""Exits 1 if statement_timeout or a cancel request takes over 5 s to end a query with an expensive expression on a few thousand rows."""
import sys, threading
from harness import *
from clients_support import *

LIMIT_SECONDS = 5
QUERY = ("SELECT count(*) FROM generate_series(1, 2000000000)" if IS_CONTROL
         else "SELECT sum(power(i + 0.5, 200.5)) FROM generate_series(1, 8000) i")

def measure_query(port, uses_cancel_request):
    connection, outcome = connect_to_port(port), []
    def run_query():
        try:
            outcome.append(connection.execute(QUERY).statusmessage)
        except psycopg.Error as error:
            outcome.append(error.sqlstate)
    if uses_cancel_request:
        threading.Timer(0.5, connection.cancel).start()
    else:
        connection.execute("SET statement_timeout = 500")
    start = time.time()
    client = threading.Thread(target=run_query, daemon=True)
    client.start()
    client.join(30)
    return round(time.time() - start, 1), outcome[0] if outcome else "still running"

with exit_on_setup_failure(), PostgresServer(17639) as postgres, Cluster("query_timeout", 17630, workers=1) as cluster:
    durations = []
    for uses_cancel_request in [False, True]:
        expected, actual = measure_query(postgres.port, uses_cancel_request), measure_query(cluster.port, uses_cancel_request)
        print(f"{'cancel request' if uses_cancel_request else 'statement_timeout'} at 0.5 s: expected={expected} actual={actual}")
        durations.append(actual[0])
sys.exit(max(durations) > LIMIT_SECONDS)
