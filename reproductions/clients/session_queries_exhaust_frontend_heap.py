# Expected failure: CRASH-868 (intermittent)
"""Concurrent queries on pg_stat_activity exhaust the heap of a frontend with thousands of connections (P7, SQL-7).

4,000 connections of a role without privileges are open, and all count the sessions at once. The frontend can refuse
statements with 53200, but must not run out of memory. With --control, they count the rows of pg_roles.
"""

import collections
import resource
import select
import sys
import time

import psycopg

from clients_support import IS_CONTROL, exit_on_setup_failure
from harness import Cluster

CONNECTION_COUNT = 4000
QUERY = b"SELECT count(*) FROM " + (b"pg_roles" if IS_CONTROL else b"pg_stat_activity")
HEAP_OPTIONS = {"WORKER": "-Xmx300m", "LOG": "-Xmx400m", "FRONTEND": "-Xmx512m", "COORDINATOR": "-Xmx300m"}


def read_result(client, deadline):
    """Returns the status or SQLSTATE of the client's next result."""
    poller = select.poll()
    poller.register(client.pgconn.socket, select.POLLIN)
    try:
        while client.pgconn.is_busy():
            if not poller.poll(max(0, deadline - time.time()) * 1000):
                return "no response"
            client.pgconn.consume_input()
        result = client.pgconn.get_result()
    except psycopg.OperationalError:
        return "disconnected"
    return (result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) or b"").decode() or psycopg.pq.ExecStatus(
        result.status
    ).name


with exit_on_setup_failure(), Cluster("session_queries", 28710, workers=1, heap_options=HEAP_OPTIONS) as cluster:
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    cluster.run_sql("CREATE USER dispatcher")
    clients = [
        psycopg.connect(
            host="127.0.0.1",
            port=cluster.port,
            user="dispatcher",
            dbname="termflow",
            autocommit=True,
            sslmode="disable",
            gssencmode="disable",
        )
        for _ in range(CONNECTION_COUNT)
    ]
    for client in clients:
        client.pgconn.send_query(QUERY)
    deadline = time.time() + 120
    outcomes = collections.Counter(read_result(client, deadline) for client in clients)
    is_alive = bool(cluster.find_pid("frontend-0"))
    with open(f"{cluster.directory}/logs/frontend-0.log") as log:
        memory_errors = [line.strip() for line in log if "out of memory" in line or "OutOfMemoryError" in line]
    cluster.kill_nodes("frontend-0")
    for client in clients:
        client.close()
print("expected: a live frontend, and only TUPLES_OK or 53200")
print(f"actual: is_alive = {is_alive}, {dict(outcomes)}, {memory_errors[:2]}")
sys.exit(0 if is_alive and not memory_errors and set(outcomes) <= {"TUPLES_OK", "53200"} else 1)
