# Expected failure: CRASH-861 (intermittent)
"""A few hundred concurrent COPY statements of 160 KB each end a frontend (P7, SQL-7).

Each client of a table with 40 columns has sent 2,000 rows, and ends its COPY once all have. The frontend can refuse
statements with 53200, but must stay alive. With --control, each client ends its COPY before the next one starts.
"""

import collections
import select
import sys
import time

import psycopg

from clients_support import IS_CONTROL, exit_on_setup_failure
from harness import Cluster, wait_until

CLIENT_COUNT = 800
COLUMN_COUNT = 40
ROWS = ("\t".join(["1"] * COLUMN_COUNT).encode() + b"\n") * 2000
HEAP_OPTIONS = {"WORKER": "-Xmx300m", "LOG": "-Xmx400m", "FRONTEND": "-Xmx512m", "COORDINATOR": "-Xmx300m"}


def read_result(client, deadline):
    """Returns the status or SQLSTATE of the client's next result."""
    try:
        while client.pgconn.is_busy():
            if not select.select([client.pgconn.socket], [], [], max(0, deadline - time.time()))[0]:
                return "no response"
            client.pgconn.consume_input()
        result = client.pgconn.get_result()
    except psycopg.OperationalError:
        return "disconnected"
    return (result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) or b"").decode() or psycopg.pq.ExecStatus(
        result.status
    ).name


def flush_output(client, deadline):
    while client.pgconn.flush() and select.select([], [client.pgconn.socket], [], max(0, deadline - time.time()))[1]:
        pass


def begin_copy(client, deadline):
    try:
        client.pgconn.send_query(b"COPY readings FROM STDIN")
        if (status := read_result(client, deadline)) == "COPY_IN":
            client.pgconn.put_copy_data(ROWS)
            flush_output(client, deadline)
        return status
    except psycopg.OperationalError:
        return "disconnected"


def end_copy(client, deadline):
    try:
        client.pgconn.put_copy_end()
        flush_output(client, deadline)
    except psycopg.OperationalError:
        return "disconnected"
    return read_result(client, deadline)


with exit_on_setup_failure(), Cluster("concurrent_copies", 28620, workers=1, heap_options=HEAP_OPTIONS) as cluster:
    cluster.run_sql(f"CREATE TABLE readings ({', '.join(f'c{index} bigint' for index in range(COLUMN_COUNT))})")
    print("max_connections:", cluster.run_sql("SHOW max_connections"))
    clients = [cluster.connect() for _ in range(CLIENT_COUNT)]
    deadline, outcomes, open_clients = time.time() + 60, collections.Counter(), []
    for client in clients:
        if (status := begin_copy(client, deadline)) != "COPY_IN":
            outcomes[status] += 1
        elif IS_CONTROL:
            outcomes[end_copy(client, deadline)] += 1
        else:
            open_clients.append(client)
    wait_until(lambda: not cluster.find_pid("frontend-0"), 0 if IS_CONTROL else 10)
    deadline = time.time() + 30
    outcomes.update(end_copy(client, deadline) for client in open_clients)
    is_alive = bool(cluster.find_pid("frontend-0"))
    with open(f"{cluster.directory}/logs/frontend-0.log") as log:
        memory_errors = [line.strip() for line in log if "out of memory" in line or "OutOfMemoryError" in line]
    for client in clients:
        client.close()
print("expected: a live frontend, and only COMMAND_OK or 53200")
print(f"actual: is_alive = {is_alive}, {dict(outcomes)}, {memory_errors[:2]}")
sys.exit(0 if is_alive and not memory_errors and set(outcomes) <= {"COMMAND_OK", "53200"} else 1)
