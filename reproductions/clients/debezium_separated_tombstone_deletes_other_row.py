"""Exits 1 if a tombstone that does not directly follow its deletion removes another row, or keeps its own.

The table's key is number, and the record keys are the source's id, as with ExtractField$Key. In "marker", a Kafka transaction
commits between the two records. In "compacted", only the tombstone is left. With --control it directly follows its deletion.
"""
import json, sys
from harness import *
from clients_support import *

DELETED_ROW, KEPT_ROW, LAST_ROW = {"id": 1, "number": 7}, {"id": 2, "number": 1}, {"id": 3, "number": 9}


def create_event(operation, row):
    return str(row["id"]), json.dumps({"op": operation, "before" if operation == "d" else "after": row})


has_bug = False
with exit_on_setup_failure(), KafkaBroker(17668) as broker, Cluster("debezium_separated_tombstone", 17660, workers=1) as cluster:
    broker.run_command("transactional", "connector")
    for table in ("marker", "compacted"):
        has_deletion = IS_CONTROL or table == "marker"
        first = [create_event("c", DELETED_ROW), create_event("c", KEPT_ROW)] + [create_event("d", DELETED_ROW)] * has_deletion
        second = [("1", None), create_event("c", LAST_ROW)]
        transactions = [first + second] if IS_CONTROL else [first, second]
        broker.run_command("create", table, 1)
        for records in transactions:
            broker.run_command("begin")
            broker.send_records(table, records)
            broker.run_command("commit")
        cluster.run_sql(f"CREATE TABLE {table} (number int PRIMARY KEY, id int) WITH ({broker.format_options(table)}, envelope = 'debezium')")
        wait_for_offset(cluster, table, len(first + second + transactions))
        actual = (cluster.run_sql(f"SELECT * FROM {table} ORDER BY 1"),
                  cluster.run_sql(f"SELECT kind FROM termflow.kafka_errors WHERE table_name = '{table}'"))
        expected = ([(1, 2), (9, 3)], [])
        print(f"{table}: expected={expected} actual={actual}")
        has_bug |= actual != expected
sys.exit(has_bug)
