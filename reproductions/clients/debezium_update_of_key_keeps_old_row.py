"""Exits 1 if a Debezium update event that changes the table's key keeps the old row, or deletes one that has taken its key.

Debezium sends such an event if the source table has no primary key, or another one. With --control no key changes.
"""
import json, sys
from harness import *
from clients_support import *

# Each is a row's id and its new code: a change, a chain of changes, and a swap in one statement.
UPDATES = [(1, "A")] if IS_CONTROL else [(1, "E"), (2, "F"), (2, "F"), (2, "G"), (3, "D"), (4, "C")]
source_rows, events = {}, []
for version, (row_id, code) in enumerate(list(enumerate("ABCD", 1)) + UPDATES):
    before, source_rows[row_id] = source_rows.get(row_id), {"id": row_id, "code": code, "version": version}
    events.append((json.dumps({"id": row_id}), {"op": "u" if before else "c", "before": before, "after": source_rows[row_id]}))
expected = sorted((row["code"], row["version"]) for row in source_rows.values())

has_bug = False
with exit_on_setup_failure(), KafkaBroker(17668) as broker, Cluster("debezium_update_of_key", 17660, workers=1) as cluster:
    for table in ("no_source_key", "other_source_key", "no_source_key_or_transaction", "other_source_key_no_transaction"):
        source = {} if table.endswith("transaction") else {"source": {"txId": 1}}
        records = [(key if table.startswith("other") else None, json.dumps(event | source)) for key, event in events]
        broker.run_command("create", table, 1)
        broker.send_records(table, records)
        cluster.run_sql(f"CREATE TABLE {table} (code text PRIMARY KEY, version int) WITH ({broker.format_options(table)}, envelope = 'debezium')")
        wait_for_offset(cluster, table, len(records))
        actual = cluster.run_sql(f"SELECT * FROM {table} ORDER BY code")
        print(f"{table}: expected={expected} actual={actual}")
        has_bug |= actual != expected
sys.exit(has_bug)
