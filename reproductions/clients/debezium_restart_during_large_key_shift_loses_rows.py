"""Exits 1 if a reader loses rows because it restarts while over 128 KiB of rows share their keys. --control omits the restart."""
import json, sys
from harness import *
from clients_support import *

ROW_COUNT = 4000


def create_event(row_id, is_update):
    row = {"id": row_id, "code": row_id}
    return json.dumps({"id": row_id}), json.dumps({"op": "u" if is_update else "c", "before": row if is_update else None,
                                                   "after": row | {"code": row_id + is_update}, "source": {"txId": 1 + is_update}})


with exit_on_setup_failure(), KafkaBroker(17668) as broker, Cluster("debezium_large_key_shift", 17660, workers=1) as cluster:
    broker.run_command("create", "trucks", 1)
    broker.send_records("trucks", [create_event(row_id, False) for row_id in range(ROW_COUNT)])
    broker.send_records("trucks", [create_event(row_id, True) for row_id in range(0, ROW_COUNT, 2)])
    cluster.run_sql(f"CREATE TABLE trucks (code int PRIMARY KEY, id int) WITH ({broker.format_options('trucks')}, envelope = 'debezium')")
    wait_for_offset(cluster, "trucks", ROW_COUNT * 3 // 2)
    if not IS_CONTROL:
        [frontend_id] = cluster.list_nodes("frontend")
        cluster.kill_nodes(frontend_id)
        cluster.start_node(frontend_id)
    broker.send_records("trucks", [create_event(row_id, True) for row_id in range(1, ROW_COUNT, 2)])
    wait_for_offset(cluster, "trucks", 2 * ROW_COUNT)
    [(actual,)] = cluster.run_sql("SELECT count(*) FROM trucks WHERE code = id + 1")
    print(f"expected={ROW_COUNT} actual={actual} errors={cluster.run_sql('SELECT kind FROM termflow.kafka_errors')}")
sys.exit(actual != ROW_COUNT)
