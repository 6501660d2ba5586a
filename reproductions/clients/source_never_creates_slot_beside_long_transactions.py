"""A source never starts while PostgreSQL always has a write transaction that lasts about a minute (PGSRC-8, RULE-1).

Every 10 s, a transaction of 50 s starts on an unpublished table. PostgreSQL creates a slot after two such waits, as a
reference session shows. The source must get its snapshot too. With --control, the transactions last 10 s.
"""

import sys
import threading
import time

sys.path.append("tests")
from clients_support import IS_CONTROL, exit_on_setup_failure
from harness import Cluster, wait_until
from sources.database import LogicalServer

TRANSACTION_SECONDS = 10 if IS_CONTROL else 50
HEAP_OPTIONS = {"WORKER": "-Xmx300m", "LOG": "-Xmx400m", "FRONTEND": "-Xmx400m", "COORDINATOR": "-Xmx300m"}

with (
    exit_on_setup_failure(),
    LogicalServer(28688) as server,
    Cluster("source_slot_timeout", 28680, workers=1, heap_options=HEAP_OPTIONS) as cluster,
):
    has_ended, reference_seconds = threading.Event(), []

    def run_transaction():
        with server.connect() as connection, connection.transaction():
            connection.execute("INSERT INTO jobs VALUES (1)")
            has_ended.wait(TRANSACTION_SECONDS)

    def start_transactions():
        while not has_ended.is_set():
            threading.Thread(target=run_transaction, daemon=True).start()
            has_ended.wait(TRANSACTION_SECONDS / 5)

    def create_reference_slot():
        start_time = time.time()
        server.run_sql("SELECT pg_create_logical_replication_slot('reference', 'pgoutput', true)")
        reference_seconds.append(round(time.time() - start_time))

    server.run_sql(
        "CREATE TABLE shipments (id int PRIMARY KEY); INSERT INTO shipments VALUES (1); CREATE TABLE jobs (id int);"
        "CREATE PUBLICATION p FOR TABLE shipments"
    )
    threading.Thread(target=start_transactions, daemon=True).start()
    cluster.run_sql(f"CREATE SOURCE pg WITH ({server.format_options()})")
    cluster.run_sql("CREATE TABLE shipments FROM pg TABLE 'public.shipments'")
    threading.Thread(target=create_reference_slot, daemon=True).start()
    # The source needs two slots in sequence, and each takes at most two transactions.
    is_running = wait_until(
        lambda: cluster.run_sql("SELECT state FROM termflow.sources") == [("RUNNING",)], 5 * TRANSACTION_SECONDS + 20, 1
    )
    status = cluster.run_sql("SELECT state, last_error FROM termflow.sources")
    assert reference_seconds, "PostgreSQL did not create the reference slot"
    has_ended.set()
print(f"expected: RUNNING, because PostgreSQL creates a slot in {reference_seconds[0]} s\nactual: {status}")
sys.exit(0 if is_running else 1)
