"""Exits 1 if a row is missing after Debezium has repeated transactions in which other rows shared its key. --control repeats nothing."""
import json, sys
from harness import *
from clients_support import *

# Each is a transaction id, an operation and a row's id. All rows have the code A.
CHANGES = [(1, "c", 1), (1, "c", 2), (1, "d", 1), (2, "c", 3), (2, "d", 3)]
RECORDS = [(json.dumps({"id": row_id}), json.dumps({"op": operation, "before" if operation == "d" else "after": {"id": row_id, "code": "A"},
                                                    "source": {"lsn": lsn, "txId": transaction_id}}))
           for lsn, (transaction_id, operation, row_id) in enumerate(CHANGES)] * (1 if IS_CONTROL else 2)
EXPECTED = [("A", 2)]

with exit_on_setup_failure(), KafkaBroker(17668) as broker, Cluster("debezium_repeated_shared_key", 17660, workers=1) as cluster:
    broker.run_command("create", "trucks", 1)
    broker.send_records("trucks", RECORDS)
    cluster.run_sql(f"CREATE TABLE trucks (code text PRIMARY KEY, id int) WITH ({broker.format_options('trucks')}, envelope = 'debezium')")
    wait_for_offset(cluster, "trucks", len(RECORDS))
    actual = cluster.run_sql("TABLE trucks")
    print(f"expected={EXPECTED} actual={actual} errors={cluster.run_sql('SELECT kind FROM termflow.kafka_errors')}")
sys.exit(actual != EXPECTED)
