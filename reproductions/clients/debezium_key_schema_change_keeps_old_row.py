"""Exits 1 if an update of the table's key keeps the old row because the schema in the record key has changed.

The source has PRIMARY KEY (id), UNIQUE (code) and REPLICA IDENTITY FULL; the table's key is code. A row's code changes
before and after ALTER COLUMN id TYPE bigint. Record keys have JsonConverter's default format. --control omits the ALTER.
"""
import json, sys
from harness import *
from clients_support import *


def create_event(id_type, old_code, new_code, lsn):
    schema = {"type": "struct", "fields": [{"type": id_type, "optional": False, "field": "id"}], "name": "db.public.trucks.Key"}
    return json.dumps({"schema": schema, "payload": {"id": 1}}), json.dumps({
        "op": "u" if old_code else "c", "before": old_code and {"id": 1, "code": old_code}, "after": {"id": 1, "code": new_code},
        "source": {"lsn": lsn, "ts_ms": 1_700_000_000_000 + lsn}})


RECORDS = [create_event("int32", None, "A", 10), create_event("int32", "A", "B", 20), create_event("int32" if IS_CONTROL else "int64", "B", "C", 30)]
EXPECTED = [("C", 1)]

with exit_on_setup_failure(), KafkaBroker(17668) as broker, Cluster("debezium_key_schema_change", 17660, workers=1) as cluster:
    broker.run_command("create", "trucks", 1)
    broker.send_records("trucks", RECORDS)
    cluster.run_sql(f"CREATE TABLE trucks (code text PRIMARY KEY, id bigint) WITH ({broker.format_options('trucks')}, envelope = 'debezium')")
    wait_for_offset(cluster, "trucks", len(RECORDS))
    actual = cluster.run_sql("SELECT * FROM trucks ORDER BY code")
    print(f"expected={EXPECTED} actual={actual} errors={cluster.run_sql('SELECT kind FROM termflow.kafka_errors')}")
sys.exit(actual != EXPECTED)
