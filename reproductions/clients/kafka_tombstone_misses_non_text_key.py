"""Exits 1 if a tombstone keeps its row although its key is the JSON of the row's key member.

With --control each record key is an object with that member.
"""
import sys
from harness import *
from clients_support import *

CASES = {"jsonb_string": ("jsonb", '"a"'), "jsonb_number": ("jsonb", "5"), "jsonb_array": ("jsonb", "[1, 2]"),
         "epoch_millis": ("timestamptz", "1700000000000"), "whole_fraction": ("int", "80.0")}

with exit_on_setup_failure(), KafkaBroker(17848) as broker, Cluster("tombstone_non_text_key", 17840, workers=1) as cluster:
    remaining_rows = {}
    for table, (key_type, member) in CASES.items():
        value = f'{{"id": {member}}}'
        key = value if IS_CONTROL else member
        broker.run_command("create", table, 1)
        broker.send_records(table, [(key, value), (key, None)])
        cluster.run_sql(f"CREATE TABLE {table} (id {key_type} PRIMARY KEY) WITH ({broker.format_options(table)})")
        wait_for_offset(cluster, table, 2)
        remaining_rows[table] = cluster.run_sql(f"SELECT id::text FROM {table}")
    errors = cluster.run_sql("SELECT table_name, kind FROM termflow.kafka_errors")
print(f"remaining_rows={remaining_rows} errors={errors}")
sys.exit(any(remaining_rows.values()))
