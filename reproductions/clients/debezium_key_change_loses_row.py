"""Exits 1 if a Debezium key change loses a row whose unchanged large value the event omits."""
import json, sys
from harness import *
from clients_support import *

DESCRIPTION = "x" * 10_000
NEW_DESCRIPTION = DESCRIPTION if IS_CONTROL else "__debezium_unavailable_value"
# Debezium sends a key change as a deletion, a tombstone and a creation.
EVENTS = [(1, {"op": "c", "before": None, "after": {"id": 1, "description": DESCRIPTION}}),
          (1, {"op": "d", "before": {"id": 1, "description": None}, "after": None}),
          (1, None),
          (2, {"op": "c", "before": None, "after": {"id": 2, "description": NEW_DESCRIPTION}})]

with exit_on_setup_failure(), KafkaBroker(17668) as broker, Cluster("debezium_key_change", 17660, workers=1) as cluster:
    broker.run_command("create", "products", 1)
    broker.send_records("products", [(json.dumps({"id": key}), event and json.dumps(event)) for key, event in EVENTS])
    cluster.run_sql("CREATE TABLE products (id int PRIMARY KEY, description text) "
                    f"WITH ({broker.format_options('products')}, envelope = 'debezium')")
    wait_for_offset(cluster, "products", len(EVENTS))
    rows = cluster.run_sql("SELECT id, description FROM products")
    print(f"expected id 2 with the description; rows={str(rows)[:60]} errors={cluster.run_sql('SELECT message FROM termflow.kafka_errors')}")
sys.exit(rows != [(2, DESCRIPTION)])
