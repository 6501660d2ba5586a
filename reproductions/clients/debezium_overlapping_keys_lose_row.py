"""Exits 1 if a Debezium event deletes a row that has taken its old key earlier in the same source transaction.

The source has PRIMARY KEY (id), UNIQUE (stop_number) DEFERRABLE and REPLICA IDENTITY FULL; the table's key is stop_number.
"inserted" adds a stop and then shifts the later ones. "deleted" renumbers a stop and then deletes the replaced one.
With --control each transaction frees the key first.
"""
import json, sys
from harness import *
from clients_support import *

# Each change is a row's id and its new stop_number, or None for a deletion.
TRANSACTIONS = {"inserted": [(30, 2), (20, 3)], "deleted": [(20, 1), (10, None)]}

has_bug = False
with exit_on_setup_failure(), KafkaBroker(17668) as broker, Cluster("debezium_overlapping_keys", 17660, workers=1) as cluster:
    for table, changes in TRANSACTIONS.items():
        source_rows, records = {}, []
        for lsn, (row_id, stop_number) in enumerate([(10, 1), (20, 2)] + (changes[::-1] if IS_CONTROL else changes)):
            before = source_rows.get(row_id)
            after = source_rows[row_id] = stop_number and {"id": row_id, "stop_number": stop_number}
            records.append((json.dumps({"id": row_id}), json.dumps({
                "op": "d" if not after else "u" if before else "c", "before": before, "after": after,
                "source": {"lsn": 100 + lsn, "txId": 700 + lsn // 2, "ts_ms": 1_700_000_000_000 + lsn // 2}})))
        broker.run_command("create", table, 1)
        broker.send_records(table, records)
        cluster.run_sql(f"CREATE TABLE {table} (stop_number int PRIMARY KEY, id int) WITH ({broker.format_options(table)}, envelope = 'debezium')")
        wait_for_offset(cluster, table, len(records))
        expected = sorted((row["stop_number"], row["id"]) for row in source_rows.values() if row)
        actual = cluster.run_sql(f"SELECT * FROM {table} ORDER BY 1")
        print(f"{table}: expected={expected} actual={actual} errors={cluster.run_sql('SELECT kind FROM termflow.kafka_errors')}")
        has_bug |= actual != expected
sys.exit(has_bug)
