"""Exits 1 if a Debezium deletion is ignored after its transaction has inserted the row, and ALTER COLUMN TYPE has rewritten a value.

The records have neither a key nor a schema. --control omits the ALTER.
"""
import json, sys
from harness import *
from clients_support import *

EVENTS = [{"op": "c", "after": {"id": 1, "price": "1.5"}}, {"op": "d", "before": {"id": 1, "price": "1.5" if IS_CONTROL else "1.50"}}]

with exit_on_setup_failure(), KafkaBroker(17668) as broker, Cluster("debezium_rewritten_row", 17660, workers=1) as cluster:
    broker.run_command("create", "prices", 1)
    broker.send_records("prices", [json.dumps({**event, "source": {"txId": 700}}) for event in EVENTS])
    cluster.run_sql(f"CREATE TABLE prices (id int PRIMARY KEY, price numeric) WITH ({broker.format_options('prices')}, envelope = 'debezium')")
    wait_for_offset(cluster, "prices", len(EVENTS))
    actual = cluster.run_sql("TABLE prices")
    print(f"expected=[] actual={actual}")
sys.exit(bool(actual))
