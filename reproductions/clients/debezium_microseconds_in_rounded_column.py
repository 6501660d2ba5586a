"""Exits 1 if a timestamp(0) column misreads Debezium's microseconds of 1962 to 1977, or guesses their unit without a report.

The source of born_at has precision 6, and that of valid_until 0. --control uses only times whose unit is evident.
"""
import datetime, json, sys
from harness import *
from clients_support import *

EVIDENT_ROWS = [("1990-05-06 00:00:00", "9999-12-31 23:59:59"), ("1950-01-01 00:00:00", "0001-01-01 00:00:00")]
AMBIGUOUS_ROWS = [("1975-06-01 12:00:00", "2024-03-01 00:00:00"), ("1963-02-03 00:00:00", "1900-01-01 00:00:00"),
                  ("1990-05-06 00:00:00", "2999-12-31 00:00:00")]
ROWS = EVIDENT_ROWS + ([] if IS_CONTROL else AMBIGUOUS_ROWS)


def parse_seconds(text):
    return int(datetime.datetime.fromisoformat(text + "+00:00").timestamp())


with exit_on_setup_failure(), KafkaBroker(17668) as broker, Cluster("debezium_rounded_column", 17660, workers=1) as cluster:
    broker.run_command("create", "drivers", 1)
    broker.send_records("drivers", [json.dumps({"op": "c", "after": {
        "id": index, "born_at": parse_seconds(born_at) * 10 ** 6, "valid_until": parse_seconds(valid_until) * 1000}})
        for index, (born_at, valid_until) in enumerate(ROWS)])
    cluster.run_sql("CREATE TABLE drivers (id int PRIMARY KEY, born_at timestamp(0), valid_until timestamp(0)) "
                    f"WITH ({broker.format_options('drivers')}, envelope = 'debezium', timestamp_unit = 'microseconds')")
    wait_for_offset(cluster, "drivers", len(ROWS))
    actual = cluster.run_sql("SELECT born_at::text, valid_until::text FROM drivers ORDER BY id")
    errors = cluster.run_sql("SELECT kind, first_offset FROM termflow.kafka_errors ORDER BY 2")
    print(f"expected={ROWS} actual={actual} errors={errors}")
sys.exit(actual != ROWS or errors != [("UNVERIFIED", offset) for offset in range(len(EVIDENT_ROWS), len(ROWS))])
