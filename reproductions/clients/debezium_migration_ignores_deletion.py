"""Exits 1 if a Debezium deletion is ignored because its source transaction has altered the table since it wrote the row.

Each source transaction is a migration: INSERT, UPDATE, ALTER TABLE, DELETE. In "widened_key" the table has the source's primary
key, and ALTER COLUMN id TYPE bigint changes the schema in the record key (JsonConverter's default format). In
"added_column" the source has only a unique index and REPLICA IDENTITY FULL, so records have no key. --control omits the ALTER.
"""
import json, sys
from harness import *
from clients_support import *

EXPECTED = [(2, "active")]


def create_records(table):
    def create_key(row_id, is_altered):
        schema = {"type": "struct", "fields": [{"type": "int64" if is_altered else "int32", "optional": False, "field": "id"}]}
        return json.dumps({"schema": schema, "payload": {"id": row_id}}) if table == "widened_key" else None

    def create_event(operation, row_id, old_status, new_status, transaction_id, lsn, is_altered=False):
        added = {"note": None} if is_altered and table == "added_column" else {}
        before, after = (status and {"id": row_id, "status": status, **added} for status in (old_status, new_status))
        return create_key(row_id, is_altered), json.dumps({"op": operation, "before": before, "after": after,
            "source": {"lsn": lsn, "txId": transaction_id, "ts_ms": 1_700_000_000_000 + transaction_id}})

    records = [create_event("c", 1, None, "active", 700, 10), create_event("c", 2, None, "active", 701, 20),
               create_event("c", 3, None, "active", 702, 25), create_event("u", 1, "active", "retired", 702, 30),
               create_event("d", 3, "active", None, 702, 35, not IS_CONTROL), create_event("d", 1, "retired", None, 702, 40, not IS_CONTROL)]
    return records + ([(records[-1][0], None)] if table == "widened_key" else [])


has_bug = False
with exit_on_setup_failure(), KafkaBroker(17668) as broker, Cluster("debezium_migration", 17660, workers=1) as cluster:
    for table in ("widened_key", "added_column"):
        records = create_records(table)
        broker.run_command("create", table, 1)
        broker.send_records(table, records)
        cluster.run_sql(f"CREATE TABLE {table} (id bigint PRIMARY KEY, status text) WITH ({broker.format_options(table)}, envelope = 'debezium')")
        wait_for_offset(cluster, table, len(records))
        actual = cluster.run_sql(f"SELECT * FROM {table} ORDER BY id")
        print(f"{table}: expected={EXPECTED} actual={actual} errors={cluster.run_sql('SELECT kind FROM termflow.kafka_errors')}")
        has_bug |= actual != EXPECTED
sys.exit(has_bug)
