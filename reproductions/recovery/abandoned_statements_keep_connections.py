"""Exits 1 if a waiting statement keeps its connection after its client has disconnected, or fails although its client has not.

The view has no worker. A client that has closed only its sending direction, or has pipelined more than the frontend buffers,
must receive all results, and its socket timeout must still expire.
"""
import socket
import struct

from recovery_support import *

PORT = 18960
LONG_QUERY = "SELECT length('" + "x" * 40000 + "')"
WAITING_QUERIES = [
    ["FLUSH"],
    ["FLUSH", LONG_QUERY],
    ["COPY (SUBSCRIBE totals) TO STDOUT"],
    ["CREATE MATERIALIZED VIEW counts AS SELECT count(*) FROM events"],
    ["CREATE OR REPLACE MATERIALIZED VIEW totals AS SELECT k, count(*) + 1 AS n FROM events GROUP BY k"],
]


def send_queries(queries):
    client = socket.create_connection(("127.0.0.1", PORT))
    startup = b"user\0termflow\0\0"
    request = struct.pack("!II", len(startup) + 8, 3 << 16) + startup
    for query in queries:
        request += b"Q" + struct.pack("!I", len(query) + 5) + query.encode() + b"\0"
    client.sendall(request)
    return client


def receive_output(client, timeout_seconds):
    """Returns the bytes up to the end of the stream, or up to a pause of timeout_seconds."""
    client.settimeout(timeout_seconds)
    output = b""
    deadline = time.monotonic() + 30
    try:
        while part := client.recv(65536):
            output += part
            if time.monotonic() > deadline:
                sys.exit(f"the frontend's messages prevented a socket timeout of {timeout_seconds} s")
    except TimeoutError:
        pass
    return output


with Cluster("abandoned_statements", PORT, workers=1) as cluster:
    cluster.run_sql("CREATE TABLE events (k integer)")
    cluster.run_sql("CREATE MATERIALIZED VIEW totals AS SELECT k, count(*) AS n FROM events GROUP BY k")
    ((frontend_pid,),) = cluster.run_sql("SELECT pid FROM termflow.nodes WHERE role = 'frontend'")
    (worker,) = cluster.list_nodes("worker")
    cluster.kill_nodes(worker)
    cluster.run_sql("INSERT INTO events VALUES (1)")
    abandoned_clients = [send_queries(queries) for queries in WAITING_QUERIES]
    wait_until(lambda: cluster.run_sql("SELECT 1 FROM termflow.views WHERE view_name = 'counts'"), 20, 0.1)
    abandoned_clients.append(send_queries(["TABLE counts"]))
    half_closed_clients = [send_queries(["FLUSH", query, "SELECT 'last ' || 'result'"]) for query in ("SELECT 1", LONG_QUERY)]
    for client in half_closed_clients:
        client.shutdown(socket.SHUT_WR)
    outputs = [receive_output(client, 1) for client in half_closed_clients]
    for client in abandoned_clients:
        if b"SERROR\0" in (output := receive_output(client, 0.05)):
            raise RuntimeError(f"a statement failed instead of waiting: {output}")
        client.close()
    wait_until(lambda: count_connection_threads(frontend_pid) <= len(half_closed_clients), 20, 0.1)
    connection_count = count_connection_threads(frontend_pid)
    cluster.start_node(worker)
    outputs = [output + receive_output(client, 25) for output, client in zip(outputs, half_closed_clients)]
    actual = (connection_count, [b"last result" in output and b"SERROR\0" not in output for output in outputs],
              cluster.try_sql("TABLE counts"), cluster.try_sql("SELECT view_name FROM termflow.views ORDER BY 1"))
expected = (2, [True, True], [(1,)], [("counts",), ("totals",)])
print(f"expected: {expected}; actual: {actual}")
sys.exit(actual != expected)
