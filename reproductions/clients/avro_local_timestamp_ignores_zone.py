# Expected failure: WRONG-14
"""Exits 1 if an Avro local-timestamp-millis in a timestamptz column is read as UTC, not in the time zone of the table's creator."""
import json, sys
from harness import *
from clients_support import *

SCHEMAS = {1: {"type": "record", "name": "arrival", "fields": [
    {"name": "arrived_at", "type": {"type": "long", "logicalType": "local-timestamp-millis"}}]}}

with exit_on_setup_failure(), KafkaBroker(17568) as broker, Cluster("avro_local_timestamp", 17560, workers=1) as cluster:
    # Both records have the local time 2024-01-01 10:00:00, without an offset.
    records = {"json": json.dumps({"arrived_at": "2024-01-01 10:00:00"}), "avro": encode_avro(1, 1704103200000)}
    results = {}
    with cluster.connect() as connection:
        connection.execute(f"SET TimeZone = '{'UTC' if IS_CONTROL else 'Asia/Tokyo'}'")
        for record_format, record in records.items():
            table = f"{record_format}_arrivals"
            broker.run_command("create", table, 1)
            broker.send_records(table, [record])
            registry = f", schema_registry_url = '{SchemaRegistry(SCHEMAS).url}'" if record_format == "avro" else ""
            connection.execute(f"CREATE TABLE {table} (arrived_at timestamptz) WITH ({broker.format_options(table, record_format)}{registry})")
            wait_for_offset(cluster, table, 1)
            results[record_format] = connection.execute(f"SELECT arrived_at::text FROM {table}").fetchall()
print(f"expected={results['json']} actual={results['avro']}")
sys.exit(results["json"] != results["avro"])
