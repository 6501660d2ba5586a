"""Debezium JSON without schemas puts a timestamp(3) column in 1970 if the table also has a timestamp(6) column.

Debezium sends milliseconds for a precision up to 3, and microseconds above. The columns have their source types, but
timestamp_unit applies to both: 'milliseconds' rejects every event and recommends checking the option, and
'microseconds' stores a wrong value without a report. --control gives both columns precision 6.
"""
import json, sys
from clients_support import IS_CONTROL, KafkaBroker, exit_on_setup_failure, wait_for_offset
from harness import Cluster

SECONDS = 1_709_294_400
with exit_on_setup_failure(), KafkaBroker(27490) as broker, Cluster("debezium_mixed_precisions", 27480, workers=1) as cluster:
    precision = 6 if IS_CONTROL else 3
    broker.run_command("create", "shipments", 1)
    row = {"id": 1, "eta": SECONDS * 10 ** precision, "updated_at": SECONDS * 10 ** 6}
    broker.send_records("shipments", [('{"id":1}', json.dumps({"op": "c", "before": None, "after": row}))])
    cluster.run_sql(f"CREATE TABLE shipments (id integer PRIMARY KEY, eta timestamp({precision}), updated_at timestamp) "
                    f"WITH ({broker.format_options('shipments')}, envelope = 'debezium', timestamp_unit = 'microseconds')")
    wait_for_offset(cluster, "shipments", 1)
    rows = cluster.run_sql("SELECT eta::text, updated_at::text FROM shipments")
    errors = cluster.run_sql("SELECT kind, message FROM termflow.kafka_errors")
expected = [("2024-03-01 12:00:00",) * 2]
print(f"rows {rows}, expected {expected}, errors {errors}")
sys.exit(int(rows != expected and not errors))
