"""Exits 1 if a reader that restarts between two Debezium updates, which swap the table's keys, loses a row. --control omits the restart."""
import json, sys
from harness import *
from clients_support import *


def create_event(row_id, old_code, new_code):
    return json.dumps({"id": row_id}), json.dumps({"op": "u" if old_code else "c", "before": old_code and {"id": row_id, "code": old_code},
                                                   "after": {"id": row_id, "code": new_code}, "source": {"txId": 2 if old_code else 1}})


EXPECTED = [("A", 2), ("B", 1)]

with exit_on_setup_failure(), KafkaBroker(17668) as broker, Cluster("debezium_restart_during_swap", 17660, workers=1) as cluster:
    broker.run_command("create", "trucks", 1)
    broker.send_records("trucks", [create_event(1, None, "A"), create_event(2, None, "B"), create_event(1, "A", "B")])
    cluster.run_sql(f"CREATE TABLE trucks (code text PRIMARY KEY, id int) WITH ({broker.format_options('trucks')}, envelope = 'debezium')")
    wait_for_offset(cluster, "trucks", 3)
    if not IS_CONTROL:
        [frontend_id] = cluster.list_nodes("frontend")
        cluster.kill_nodes(frontend_id)
        cluster.start_node(frontend_id)
    broker.send_records("trucks", [create_event(2, "B", "A")])
    wait_for_offset(cluster, "trucks", 4)
    actual = cluster.run_sql("SELECT * FROM trucks ORDER BY code")
    print(f"expected={EXPECTED} actual={actual}")
sys.exit(actual != EXPECTED)
