"""Exits 1 if a Debezium table loses rows because unrelated Kafka tables are created, which changes its reader's fetch size.

Table trucks is within a transaction whose rows share keys, and table notes between the events of a key change without headers.
With --control the other tables are created first.
"""
import json, sys, time
from harness import *
from clients_support import *
import key_change_support

ROW_COUNT = 4000


def create_event(row_id, is_update):
    row = {"id": row_id, "code": row_id}
    return json.dumps({"id": row_id}), json.dumps({"op": "u" if is_update else "c", "before": row if is_update else None,
                                                   "after": row | {"code": row_id + is_update}, "source": {"txId": 1 + is_update}})


def create_other_tables():
    for index in range(2):
        cluster.run_sql(f"CREATE TABLE other_{index} (id int) WITH ({broker.format_options('other')})")
    time.sleep(5)


with exit_on_setup_failure(), KafkaBroker(17768) as broker, Cluster("debezium_other_table", 17760, workers=1) as cluster:
    for topic in ("trucks", "notes", "other"):
        broker.run_command("create", topic, 1)
    if IS_CONTROL:
        create_other_tables()
    key_change = [record[:2] for record in key_change_support.create_key_change(1, 3, 30)]
    broker.send_records("notes", key_change_support.INITIAL_EVENTS + key_change[:2])
    broker.send_records("trucks", [create_event(row_id, False) for row_id in range(ROW_COUNT)])
    broker.send_records("trucks", [create_event(row_id, True) for row_id in range(0, ROW_COUNT, 2)])
    key_change_support.create_table(cluster, broker, "notes")
    cluster.run_sql(f"CREATE TABLE trucks (code int PRIMARY KEY, id int) WITH ({broker.format_options('trucks')}, envelope = 'debezium')")
    wait_for_offset(cluster, "notes", 4)
    wait_for_offset(cluster, "trucks", ROW_COUNT * 3 // 2)
    if not IS_CONTROL:
        create_other_tables()
    broker.send_records("notes", key_change[2:])
    broker.send_records("trucks", [create_event(row_id, True) for row_id in range(1, ROW_COUNT, 2)])
    wait_for_offset(cluster, "notes", 5)
    wait_for_offset(cluster, "trucks", 2 * ROW_COUNT)
    actual = cluster.run_sql("SELECT count(*) FROM trucks WHERE code = id + 1") + key_change_support.select_prefixes(cluster, "notes")
    errors = cluster.run_sql("SELECT table_name, kind FROM termflow.kafka_errors")
expected = [(ROW_COUNT,), (2, "bbb"), (3, "aaa")]
print(f"{expected=} {actual=} {errors=}")
sys.exit(actual != expected)
