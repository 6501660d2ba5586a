# Expected failure: WRONG-52
"""Exits 1 if a timestamp(0) column misreads the microseconds of January 1970 in Debezium's JSON without schemas.

The same number is a time of 2024 in milliseconds. --control gives the column its source's precision.
"""
import json, sys
from harness import *
from clients_support import *

EXPECTED = [("1970-01-20 18:48:14",)]

with exit_on_setup_failure(), KafkaBroker(17668) as broker, Cluster("debezium_near_1970", 17660, workers=1) as cluster:
    broker.run_command("create", "drivers", 1)
    broker.send_records("drivers", [('{"id":1}', json.dumps({"op": "c", "after": {"id": 1, "born_at": 1_709_294_000_000}}))])
    cluster.run_sql(f"CREATE TABLE drivers (id int PRIMARY KEY, born_at timestamp({6 if IS_CONTROL else 0})) "
                    f"WITH ({broker.format_options('drivers')}, envelope = 'debezium', timestamp_unit = 'microseconds')")
    wait_for_offset(cluster, "drivers", 1)
    actual = cluster.run_sql("SELECT born_at::text FROM drivers")
    print(f"expected={EXPECTED} actual={actual}")
sys.exit(actual != EXPECTED)
