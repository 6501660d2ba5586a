"""Exits 1 if a table reads records before its start_time or start_offset, because a transaction was open during CREATE TABLE.

With --control the transaction commits before CREATE TABLE.
"""
import json, sys, time
from datetime import datetime, timezone
from harness import *
from clients_support import *

FIRST_SECONDS = int(time.time()) - 20
START_TIME = datetime.fromtimestamp(FIRST_SECONDS + 7, timezone.utc)
STARTS = {"by_time": f"start_time = '{START_TIME}'", "by_offset": "start_offset = 7"}

with exit_on_setup_failure(), KafkaBroker(17648) as broker, Cluster("kafka_open_transaction", 17640, workers=1) as cluster:
    broker.run_command("create", "events", 1)
    broker.run_command("transactional", "producer")
    broker.run_command("begin")
    for index in range(10):
        broker.run_command("timestamp", (FIRST_SECONDS + index) * 1000)
        broker.send_records("events", [json.dumps({"id": index})])
    if IS_CONTROL:
        broker.run_command("commit")
        time.sleep(2)
    for table, start in STARTS.items():
        cluster.run_sql(f"CREATE TABLE {table} (id int) WITH ({broker.format_options('events')}, {start})")
    if not IS_CONTROL:
        broker.run_command("commit")
    actual = {}
    for table in STARTS:
        wait_for_offset(cluster, table, 11)
        actual[table] = [row[0] for row in cluster.run_sql(f"SELECT id FROM {table} ORDER BY id")]
print(f"expected=[7, 8, 9] {actual=}")
sys.exit(any(ids != [7, 8, 9] for ids in actual.values()))
