# Expected failure: WRONG-41
"""Exits 1 if a swap of keys that Debezium repeats after a restart of the reader gives a row the large value of another row.

With --control the reader's frontend is not restarted.
"""
import sys
from harness import *
from clients_support import *
from key_change_support import *

EXPECTED = [(1, "bbb"), (2, "aaa")]

with exit_on_setup_failure(), KafkaBroker(17678) as broker, Cluster("debezium_key_swap_after_restart", 17670, workers=1) as cluster:
    broker.run_command("create", "products", 1)
    records = INITIAL_EVENTS + SWAP_EVENTS
    broker.send_records("products", records)
    create_table(cluster, broker, "products")
    wait_for_offset(cluster, "products", len(records))
    if not IS_CONTROL:
        [frontend_id] = cluster.list_nodes("frontend")
        cluster.kill_nodes(frontend_id)
        cluster.start_node(frontend_id)
    broker.send_records("products", SWAP_EVENTS)
    wait_for_offset(cluster, "products", len(records + SWAP_EVENTS))
    actual = select_prefixes(cluster, "products")
    print(f"expected={EXPECTED} actual={actual}")
sys.exit(actual != EXPECTED)
