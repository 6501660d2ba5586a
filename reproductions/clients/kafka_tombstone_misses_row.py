# Expected failure: WRONG-14
"""Exits 1 if a tombstone whose key is the text of the only key column keeps its row, or deletes another row."""
import json, sys
from harness import *
from clients_support import *

SCHEMAS = {1: {"type": "record", "name": "vehicle", "fields": [{"name": "id", "type": "string"}]}, 2: "string"}

def check_table(table, options, records, expected):
    broker.run_command("create", table, 1)
    broker.send_records(table, records)
    cluster.run_sql(f"CREATE TABLE {table} (id text PRIMARY KEY) WITH ({options})")
    wait_for_offset(cluster, table, len(records))
    actual = [row[0] for row in cluster.run_sql(f"SELECT id FROM {table} ORDER BY id")]
    errors = cluster.run_sql(f"SELECT kind, message FROM termflow.kafka_errors WHERE table_name = '{table}'")
    print(f"{table}: expected={expected} actual={actual} errors={errors}")
    return actual == expected

with exit_on_setup_failure(), KafkaBroker(17548) as broker, Cluster("kafka_tombstone", 17540, workers=1) as cluster:
    # Keys from StringSerializer, values from the Avro serializer. The control has Avro keys.
    key = encode_avro(2, "truck-1") if IS_CONTROL else "truck-1"
    results = [check_table("avro_values", broker.format_options("avro_values", "avro") + f", schema_registry_url = '{SchemaRegistry(SCHEMAS).url}'",
                           [(key, encode_avro(1, "truck-1")), (key, None)], [])]
    key = "6BB9BD38-0A11" if IS_CONTROL else "{6BB9BD38-0A11}"
    results.append(check_table("braced_key", broker.format_options("braced_key"), [(key, json.dumps({"id": key})), (key, None)], []))
    key = "'abc'" if IS_CONTROL else '"abc"'
    results.append(check_table("quoted_key", broker.format_options("quoted_key"),
                               [("abc", json.dumps({"id": "abc"})), (key, json.dumps({"id": key})), (key, None)], ["abc"]))
sys.exit(not all(results))
