"""Exits 1 if a Debezium delete event of a source table with a jsonb NOT NULL column is MALFORMED and keeps its row."""
import json, sys
from harness import *
from clients_support import *

# Debezium 3.7.1 sends these events for PostgreSQL's default REPLICA IDENTITY. In "before", it fills a NOT NULL column
# outside the key with its type's zero value, which is "" for json and jsonb, and a nullable column with null.
ROW_FIELDS = [{"type": "int32", "optional": False, "field": "id"},
              {"type": "string", "optional": IS_CONTROL, "name": "io.debezium.data.Json", "version": 1, "field": "document"}]
SCHEMA = {"type": "struct", "fields": [{"type": "struct", "fields": ROW_FIELDS, "optional": True, "field": name} for name in ("before", "after")]}
EVENTS = [{"op": "c", "before": None, "after": {"id": 1, "document": '{"a": 1}'}},
          {"op": "d", "before": {"id": 1, "document": None if IS_CONTROL else ""}, "after": None}]

with exit_on_setup_failure(), KafkaBroker(17618) as broker, Cluster("debezium_delete", 17610, workers=1) as cluster:
    broker.run_command("create", "orders", 1)
    # No tombstone follows, as with tombstones.on.delete=false.
    broker.send_records("orders", [('{"id": 1}', json.dumps({"schema": SCHEMA, "payload": event})) for event in EVENTS])
    cluster.run_sql(f"CREATE TABLE orders (id int PRIMARY KEY, document jsonb {'' if IS_CONTROL else 'NOT NULL'}) "
                    f"WITH ({broker.format_options('orders')}, envelope = 'debezium')")
    wait_for_offset(cluster, "orders", len(EVENTS))
    rows = cluster.run_sql("SELECT * FROM orders")
    errors = cluster.run_sql("SELECT kind, message FROM termflow.kafka_errors")
    print(f"expected no rows and no errors; rows={rows} errors={errors}")
sys.exit(bool(rows or errors))
