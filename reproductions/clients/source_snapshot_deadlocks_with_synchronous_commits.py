"""A new table of a source blocks all commits of PostgreSQL, if synchronous_standby_names is '*' (PGSRC-3).

A physical standby is connected, but PostgreSQL prefers the source, which has connected earlier. One write transaction
is open during CREATE TABLE, and then commits. With --control, the setting names the standby.
"""

import subprocess
import sys
import tempfile

sys.path.append("tests")
from clients_support import IS_CONTROL, exit_on_setup_failure
from harness import Cluster, wait_until
from sources.database import LogicalServer

TIMEOUT_SECONDS = 45
HEAP_OPTIONS = {"WORKER": "-Xmx300m", "LOG": "-Xmx400m", "FRONTEND": "-Xmx400m", "COORDINATOR": "-Xmx300m"}

with (
    exit_on_setup_failure(),
    LogicalServer(28728) as server,
    tempfile.TemporaryDirectory() as wal_directory,
    Cluster("source_synchronous_commits", 28720, workers=1, heap_options=HEAP_OPTIONS) as cluster,
):
    server.run_sql(
        "CREATE TABLE shipments (id int PRIMARY KEY); CREATE TABLE customers (id int PRIMARY KEY);"
        "CREATE TABLE jobs (id int); CREATE PUBLICATION p FOR TABLE shipments, customers"
    )
    cluster.run_sql(f"CREATE SOURCE pg WITH ({server.format_options()})")
    cluster.run_sql("CREATE TABLE shipments FROM pg TABLE 'public.shipments'")
    assert wait_until(
        lambda: (
            cluster.run_sql("SELECT count(*) FROM shipments")
            and cluster.run_sql("SELECT state FROM termflow.sources") == [("RUNNING",)]
            and server.run_sql("SELECT state FROM pg_stat_replication") == [("streaming",)]
        ),
        60,
    )
    standby = subprocess.Popen(
        [
            f"{server.bin_directory}/pg_receivewal",
            "--synchronous",
            "-D",
            wal_directory,
            "-d",
            f"host=127.0.0.1 port={server.port} user=termflow application_name=standby",
        ],
        stderr=subprocess.DEVNULL,
    )
    try:
        server.run_sql(f"ALTER SYSTEM SET synchronous_standby_names = '{'standby' if IS_CONTROL else '*'}'")
        server.run_sql("SELECT pg_reload_conf()")
        assert wait_until(
            lambda: (
                server.run_sql("SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'sync'") == [(1,)]
                and server.run_sql(
                    "SELECT 1 FROM pg_stat_replication WHERE application_name = 'standby' AND state = 'streaming'"
                )
            ),
            30,
        )
        server.run_sql("INSERT INTO shipments VALUES (1)")
        writer = server.connect()
        writer.execute("BEGIN; INSERT INTO jobs VALUES (1)")
        cluster.run_sql("CREATE TABLE customers FROM pg TABLE 'public.customers'")
        assert wait_until(
            lambda: server.run_sql(
                "SELECT 1 FROM pg_stat_activity WHERE backend_type = 'walsender' AND wait_event_type = 'Lock'"
            ),
            60,
        )
        writer.pgconn.send_query(b"COMMIT")
        other_writer = server.connect()
        other_writer.pgconn.send_query(b"INSERT INTO jobs VALUES (2)")
        has_commits = wait_until(lambda: server.run_sql("SELECT count(*) FROM jobs") == [(2,)], TIMEOUT_SECONDS)
        waits = server.run_sql(
            "SELECT left(query, 30), wait_event FROM pg_stat_activity WHERE wait_event IN ('SyncRep', 'transactionid')"
        )
        standbys = server.run_sql("SELECT application_name, sync_state FROM pg_stat_replication")
        status = cluster.run_sql("SELECT state, last_error FROM termflow.sources")
    finally:
        standby.kill()
        standby.wait()
print(f"expected: both commits within {TIMEOUT_SECONDS} s")
print(f"actual: has_commits = {bool(has_commits)}, waits = {waits}, {standbys}, {status}")
sys.exit(0 if has_commits else 1)
