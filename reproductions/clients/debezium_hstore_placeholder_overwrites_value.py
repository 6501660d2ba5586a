"""Exits 1 if Debezium's placeholder for an unchanged large hstore value overwrites the stored value."""
import json, sys
from harness import *
from clients_support import *

# Debezium 3.7.1 sends an hstore as io.debezium.data.Json, like a jsonb, but with another placeholder.
UNAVAILABLE = "__debezium_unavailable_value"
PLACEHOLDER = UNAVAILABLE if IS_CONTROL else json.dumps({UNAVAILABLE: UNAVAILABLE}, separators=(",", ":"))
ATTRIBUTES = {f"key_{index}": str(index) for index in range(1000)}
EVENTS = [{"op": "c", "before": None, "after": {"id": 1, "attributes": json.dumps(ATTRIBUTES), "version": 1}},
          {"op": "u", "before": None, "after": {"id": 1, "attributes": PLACEHOLDER, "version": 2}}]

with exit_on_setup_failure(), KafkaBroker(17628) as broker, Cluster("debezium_hstore", 17620, workers=1) as cluster:
    broker.run_command("create", "products", 1)
    broker.send_records("products", map(json.dumps, EVENTS))
    cluster.run_sql("CREATE TABLE products (id int PRIMARY KEY, attributes jsonb, version int) "
                    f"WITH ({broker.format_options('products')}, envelope = 'debezium')")
    wait_for_offset(cluster, "products", len(EVENTS))
    rows = cluster.run_sql("SELECT version, attributes FROM products")
    print(f"expected version 2 with 1000 attributes; rows={str(rows)[:120]} errors={cluster.run_sql('SELECT message FROM termflow.kafka_errors')}")
sys.exit(rows != [(2, ATTRIBUTES)])
