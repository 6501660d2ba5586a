# Expected failure: PROMISE-870 (intermittent)
"""Browsers that reconnect during an outage of the coordinator block the health check of a healthy frontend (OPS-7, P7).

600 event streams of a role with a password are requested while the coordinator is down. With --control, 100 are.
"""

import base64
import socket
import sys
import time
import urllib.request

from clients_support import IS_CONTROL, exit_on_setup_failure
from harness import Cluster

PORT = 28730
HTTP_PORT = PORT + 5
STREAM_COUNT = 100 if IS_CONTROL else 600
TIMEOUT_SECONDS = 5
HEAP_OPTIONS = {"WORKER": "-Xmx300m", "LOG": "-Xmx400m", "FRONTEND": "-Xmx512m", "COORDINATOR": "-Xmx300m"}
REQUEST = (
    b"GET /api/subscribe?query=TABLE+board HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Basic "
    + base64.b64encode(b"dispatcher:example")
    + b"\r\n\r\n"
)


def check_health():
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            f"http://127.0.0.1:{HTTP_PORT}/healthz", timeout=TIMEOUT_SECONDS
        ) as response:
            return response.status
    except OSError as error:
        return repr(error)


with (
    exit_on_setup_failure(),
    Cluster("streams_block_health_check", PORT, workers=1, heap_options=HEAP_OPTIONS) as cluster,
):
    cluster.run_sql("CREATE TABLE shipments (id int)")
    cluster.run_sql("CREATE MATERIALIZED VIEW board AS TABLE shipments")
    cluster.run_sql("CREATE USER dispatcher PASSWORD 'example'; GRANT SELECT ON board TO dispatcher")
    cluster.kill_nodes("coordinator-0")
    assert check_health() == 200
    clients = [socket.create_connection(("127.0.0.1", HTTP_PORT)) for _ in range(STREAM_COUNT)]
    for client in clients:
        client.sendall(REQUEST)
    time.sleep(1)  # The frontend starts the requests.
    statuses = [check_health() for _ in range(3)]
print(f"expected: three responses with status 200, each within {TIMEOUT_SECONDS} s\nactual: {statuses}")
sys.exit(0 if statuses == [200] * 3 else 1)
