"""Exits 1 if a swap of keys that Debezium repeats after a restart of the reader gives a row the large value of another row.

In the table "evicted", 300 other key changes follow the swap, and are repeated too.
With --control the reader's frontend is not restarted.
"""
import sys
from harness import *
from clients_support import *
from key_change_support import *

EXPECTED = [(1, "bbb"), (2, "aaa")]
LATER_EVENTS = [create_event("c", 100, "ccc", 100)] + [record for key in range(100, 400) for record in create_key_change(key, key + 1, key + 1)]
RECORDS = {"products": INITIAL_EVENTS + SWAP_EVENTS, "evicted": INITIAL_EVENTS + SWAP_EVENTS + LATER_EVENTS}

with exit_on_setup_failure(), KafkaBroker(17678) as broker, Cluster("debezium_key_swap_after_restart", 17670, workers=1) as cluster:
    for table, records in RECORDS.items():
        broker.run_command("create", table, 1)
        broker.send_records(table, records)
        create_table(cluster, broker, table)
        wait_for_offset(cluster, table, len(records))
    if not IS_CONTROL:
        [frontend_id] = cluster.list_nodes("frontend")
        cluster.kill_nodes(frontend_id)
        cluster.start_node(frontend_id)
    for table, records in RECORDS.items():
        repeats = records[len(INITIAL_EVENTS):]
        broker.send_records(table, repeats)
        wait_for_offset(cluster, table, len(records + repeats))
    actual, evicted_rows = select_prefixes(cluster, "products"), select_prefixes(cluster, "evicted")[:-1]
    errors = cluster.run_sql("SELECT DISTINCT table_name FROM termflow.kafka_errors")
    print(f"expected={EXPECTED} actual={actual} evicted={evicted_rows} errors={errors}")
sys.exit(actual != EXPECTED or evicted_rows != EXPECTED or bool(errors))
