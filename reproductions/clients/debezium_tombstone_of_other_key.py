"""Exits 1 if the tombstone of a deletion removes another row, or is an error, when the table's key is not the source's.

The source has PRIMARY KEY (id), UNIQUE (number) and REPLICA IDENTITY FULL; the table's key is number. The record keys of
"scalar_keys" are those of ExtractField$Key. --control omits the tombstone, as tombstones.on.delete=false does.
"""
import json, sys
from harness import *
from clients_support import *

DELETED_ROW, KEPT_ROW = {"id": 1, "number": 7}, {"id": 2, "number": 1}
EXPECTED = [(1, 2)]

has_bug = False
with exit_on_setup_failure(), KafkaBroker(17668) as broker, Cluster("debezium_tombstone_of_other_key", 17660, workers=1) as cluster:
    for table, key_format in {"object_keys": '{"id":%d}', "scalar_keys": "%d"}.items():
        records = [(key_format % row["id"], json.dumps({"op": "c", "after": row})) for row in (DELETED_ROW, KEPT_ROW)]
        records += [(key_format % 1, json.dumps({"op": "d", "before": DELETED_ROW}))] + ([] if IS_CONTROL else [(key_format % 1, None)])
        broker.run_command("create", table, 1)
        broker.send_records(table, records)
        cluster.run_sql(f"CREATE TABLE {table} (number int PRIMARY KEY, id int) WITH ({broker.format_options(table)}, envelope = 'debezium')")
        wait_for_offset(cluster, table, len(records))
        actual = cluster.run_sql(f"TABLE {table}")
        errors = cluster.run_sql(f"SELECT kind, message FROM termflow.kafka_errors WHERE table_name = '{table}'")
        print(f"{table}: expected={EXPECTED} actual={actual} errors={errors}")
        has_bug |= actual != EXPECTED or bool(errors)
sys.exit(has_bug)
