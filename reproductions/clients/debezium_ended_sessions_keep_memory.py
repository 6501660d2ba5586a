"""Exits 1 if a Debezium table loses rows because the reservations of ended reader sessions are never released.

Other Debezium tables are created and dropped first. Table trucks then gets one transaction of 4,000 rows that share keys, far
below the documented 16 MiB. With --control the frontend is restarted after the drops.
"""
import json, sys, time
from harness import *
from clients_support import *

ROW_COUNT = 4000


def create_event(row_id, transaction_id, old_code, code, note=""):
    before = None if old_code is None else {"id": row_id, "code": old_code, "note": note}
    return json.dumps({"id": row_id}), json.dumps({"op": "u" if before else "c", "before": before, "after": {"id": row_id, "code": code, "note": note},
                                                   "source": {"txId": transaction_id}})


def create_table(topic):
    cluster.run_sql(f"CREATE TABLE {topic} (code int PRIMARY KEY, id int, note text) WITH ({broker.format_options(topic)}, envelope = 'debezium')")


def get_reserved_bytes():
    return cluster.try_sql("SELECT * FROM termflow.memory_usage WHERE consumer = 'kafka_shared_keys'")


with (exit_on_setup_failure(), KafkaBroker(17788) as broker,
      Cluster("debezium_leak", 17780, workers=1, heap_options={"FRONTEND": ""}, arguments=["--memory", "frontend=256MB"]) as cluster):
    for topic in ("staging", "trucks"):
        broker.run_command("create", topic, 1)
    broker.send_records("staging", [create_event(row_id, row_id // ROW_COUNT, None, row_id % ROW_COUNT, "x" * 4000) for row_id in range(2 * ROW_COUNT)])
    for _ in range(4):
        create_table("staging")
        wait_for_offset(cluster, "staging", 2 * ROW_COUNT)
        cluster.run_sql("DROP TABLE staging")
        print("reserved after DROP TABLE:", get_reserved_bytes())
    time.sleep(3)
    if IS_CONTROL:
        cluster.kill_nodes("frontend-0")
        cluster.start_node("frontend-0")
        wait_until(lambda: cluster.run_sql("SELECT 1"), 30)
    print("reserved without a table:", get_reserved_bytes())
    broker.send_records("trucks", [create_event(row_id, 1, None, row_id) for row_id in range(ROW_COUNT)])
    broker.send_records("trucks", [create_event(row_id, 2, row_id, row_id + 1) for first in (0, 1) for row_id in range(first, ROW_COUNT, 2)])
    create_table("trucks")
    wait_for_offset(cluster, "trucks", 2 * ROW_COUNT)
    row_count = cluster.run_sql("SELECT count(*) FROM trucks WHERE code = id + 1")[0][0]
    errors = cluster.run_sql("SELECT kind, count(*) FROM termflow.kafka_errors GROUP BY kind")
print(f"expected={ROW_COUNT} {row_count=} {errors=}")
sys.exit(row_count != ROW_COUNT)
