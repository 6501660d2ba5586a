# Expected failure: WRONG-14
"""Exits 1 if a Debezium table stores the jsonb value null as SQL NULL, or refuses it, -0, or a date outside the years 1 to 9999."""
import json, sys
from harness import *
from clients_support import *

# The column's type, the member of the change event, and the source row's value as text.
CASES = ([("jsonb", "true", "true"), ("jsonb NOT NULL", "{}", "{}"), ("double precision", -0.5, "-0.5"), ("date", 0, "1970-01-01")] if IS_CONTROL else
         [("jsonb", "null", "null"), ("jsonb NOT NULL", "null", "null"), ("json", "null", "null"), ("jsonb[]", ["null"], '{"null"}'),
          ("double precision", -0.0, "-0"), ("date", 2932897, "10000-01-01"), ("date", -719528, "0001-01-01 BC")])

with exit_on_setup_failure(), KafkaBroker(17558) as broker, Cluster("debezium_values", 17550, workers=1) as cluster:
    mismatch_count = 0
    for index, (column_type, member, expected) in enumerate(CASES):
        table = f"source_{index}"
        broker.run_command("create", table, 1)
        broker.send_records(table, [json.dumps({"op": "c", "before": None, "after": {"id": 1, "value": member}})])
        cluster.run_sql(f"CREATE TABLE {table} (id int PRIMARY KEY, value {column_type}) WITH ({broker.format_options(table)}, envelope = 'debezium')")
        wait_for_offset(cluster, table, 1)
        actual = cluster.run_sql(f"SELECT value::text FROM {table}")
        errors = cluster.run_sql(f"SELECT message FROM termflow.kafka_errors WHERE table_name = '{table}'")
        print(f"{column_type}: expected={[(expected,)]} actual={actual} errors={errors}")
        mismatch_count += actual != [(expected,)]
sys.exit(mismatch_count > 0)
