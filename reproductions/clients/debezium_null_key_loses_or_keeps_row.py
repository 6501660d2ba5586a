"""Exits 1 if a Debezium update from or to a NULL in the table's key loses another row, or keeps the old one.

The source has PRIMARY KEY (id), a nullable code that is UNIQUE DEFERRABLE, and REPLICA IDENTITY FULL; the table's key is code.
With --control the source uses the code 'none' instead of NULL.
"""
import json, sys
from harness import *
from clients_support import *

NO_CODE = "none" if IS_CONTROL else None
# An event is (transaction id, row id, code) for an insert, and (transaction id, row id, old code, new code) for an update.
CASES = {
    "assigned": ([(1, 1, "A"), (1, 2, NO_CODE), (2, 2, NO_CODE, "A"), (2, 1, "A", "B")], [("A", 2), ("B", 1)]),
    "cleared": ([(1, 1, "A"), (2, 1, "A", NO_CODE), (2, 1, NO_CODE, "C")], [("C", 1)]),
    "restored": ([(1, 1, "A"), (2, 1, "A", NO_CODE), (2, 1, NO_CODE, "C"), (3, 2, "A"), (3, 2, "A", "B")], [("B", 2), ("C", 1)]),
}


def create_event(lsn, transaction_id, row_id, *codes):
    rows = [{"id": row_id, "code": code} for code in codes]
    return json.dumps({"id": row_id}), json.dumps({
        "op": "u" if len(rows) == 2 else "c", "before": rows[0] if len(rows) == 2 else None, "after": rows[-1],
        "source": {"lsn": lsn, "txId": transaction_id, "ts_ms": 1_700_000_000_000 + transaction_id}})


has_bug = False
with exit_on_setup_failure(), KafkaBroker(17708) as broker, Cluster("debezium_null_key", 17700, workers=1) as cluster:
    for table, (events, expected) in CASES.items():
        broker.run_command("create", table, 1)
        broker.send_records(table, [create_event(lsn, *event) for lsn, event in enumerate(events, 1)])
        cluster.run_sql(f"CREATE TABLE {table} (code text PRIMARY KEY, id int) WITH ({broker.format_options(table)}, envelope = 'debezium', on_error = 'skip')")
        wait_for_offset(cluster, table, len(events))
        actual = cluster.run_sql(f"SELECT * FROM {table} ORDER BY code")
        errors = cluster.run_sql(f"SELECT kind, first_offset FROM termflow.kafka_errors WHERE table_name = '{table}'")
        print(f"{table}: {expected=} {actual=} {errors=}")
        has_bug |= actual != expected
sys.exit(has_bug)
