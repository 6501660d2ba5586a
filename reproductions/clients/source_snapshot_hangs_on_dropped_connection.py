"""A source's snapshot waits without a timeout on a connection whose packets are dropped (PGSRC-1, PGSRC-8).

The snapshot's connection is idle while PostgreSQL waits for an open transaction. A firewall then drops its packets, as
a NAT gateway does after its idle timeout, and its backend ends. New connections work, so the source must retry. With
--control, the firewall drops the source's other connections too. It needs a network namespace whose only interface is
lo.
"""

import socket
import subprocess
import sys

sys.path.append("tests")
from clients_support import IS_CONTROL, exit_on_setup_failure
from harness import Cluster, wait_until
from sources.database import LogicalServer

TIMEOUT_SECONDS = 120
HEAP_OPTIONS = {"WORKER": "-Xmx300m", "LOG": "-Xmx400m", "FRONTEND": "-Xmx400m", "COORDINATOR": "-Xmx300m"}
SNAPSHOT_CONDITION = "query LIKE 'CREATE_REPLICATION_SLOT % TEMPORARY %' AND wait_event_type = 'Lock'"

with (
    exit_on_setup_failure(),
    LogicalServer(28698) as server,
    Cluster("source_snapshot_hang", 28690, workers=1, heap_options=HEAP_OPTIONS) as cluster,
):
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "the network namespace has an interface other than lo"
    server.run_sql(
        "CREATE TABLE shipments (id int PRIMARY KEY); INSERT INTO shipments VALUES (1);"
        "CREATE PUBLICATION p FOR TABLE shipments"
    )
    cluster.run_sql(f"CREATE SOURCE pg WITH ({server.format_options()})")
    assert wait_until(lambda: cluster.run_sql("SELECT state FROM termflow.sources") == [("RUNNING",)], 60)
    with server.connect() as writer, writer.transaction():
        writer.execute("INSERT INTO shipments VALUES (2)")
        cluster.run_sql("CREATE TABLE shipments FROM pg TABLE 'public.shipments'")
        ((snapshot_pid,),) = wait_until(
            lambda: server.run_sql(f"SELECT pid FROM pg_stat_activity WHERE {SNAPSHOT_CONDITION}"), 60
        )
        condition = "application_name = 'termflow'" if IS_CONTROL else f"pid = {snapshot_pid}"
        ports = ", ".join(
            str(port) for (port,) in server.run_sql(f"SELECT client_port FROM pg_stat_activity WHERE {condition}")
        )
        subprocess.run(
            ["nft", "-f", "-"],
            text=True,
            check=True,
            input=(
                "table ip snapshot { chain faults { type filter hook input priority 0;"
                f" tcp sport {{ {ports} }} drop; tcp dport {{ {ports} }} drop; }}; }}\n"
            ),
        )
        server.run_sql(f"SELECT pg_terminate_backend({snapshot_pid})")
    has_rows = wait_until(lambda: cluster.run_sql("SELECT count(*) FROM shipments", 2) == [(2,)], TIMEOUT_SECONDS)
    status = cluster.run_sql("SELECT state, last_error FROM termflow.sources")
    subprocess.run(["nft", "delete", "table", "ip", "snapshot"], check=True)
print(f"expected: the snapshot within {TIMEOUT_SECONDS} s")
print(f"actual: has_rows = {bool(has_rows)}, (state, last_error) = {status}")
sys.exit(0 if has_rows else 1)
