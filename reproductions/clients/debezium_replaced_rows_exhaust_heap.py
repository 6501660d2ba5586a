"""Exits 1 if a frontend runs out of memory or stops reading, because each Debezium table keeps 16 MiB of replaced rows.

The table's key is not the source's. The source is truncated, which Debezium does not send by default, and loaded again with the same
codes, in small transactions that are read one at a time. With --control the second load has other codes.
"""
import json, re, sys
from harness import *
from clients_support import *

TABLE_COUNT, ROW_COUNT, TRANSACTION_ROW_COUNT = 16, 4000, 200


def create_event(row_id):
    transaction_id = row_id // TRANSACTION_ROW_COUNT
    return json.dumps({"id": row_id}), json.dumps({
        "op": "c", "after": {"id": row_id, "code": row_id if IS_CONTROL else row_id % ROW_COUNT, "note": "x" * 4000},
        "source": {"lsn": row_id + 1, "txId": transaction_id, "ts_ms": 1_700_000_000_000 + transaction_id}})


def find_memory_errors():
    with open(f"{cluster.directory}/logs/frontend-0.log") as log:
        return [line[:200] for line in log if re.search("OutOfMemory|GC overhead|heap space", line)]


def has_read_records(record_count):
    return cluster.run_sql("SELECT sum(next_offset) FROM termflow.kafka_partitions", 5) == [(TABLE_COUNT * record_count,)]


with (exit_on_setup_failure(), KafkaBroker(17788) as broker,
      Cluster("debezium_replaced_rows", 17780, workers=1, heap_options={"FRONTEND": ""}, arguments=["--memory", "frontend=256MB"]) as cluster):
    broker.run_command("create", "trucks", 1)
    for index in range(TABLE_COUNT):
        cluster.run_sql(f"CREATE TABLE trucks_{index} (code int PRIMARY KEY, id int, note text) "
                        f"WITH ({broker.format_options('trucks')}, envelope = 'debezium')")
    frontend_pid = cluster.find_pid("frontend-0")
    for end_id in range(TRANSACTION_ROW_COUNT, 2 * ROW_COUNT + 1, TRANSACTION_ROW_COUNT):
        broker.send_records("trucks", map(create_event, range(end_id - TRANSACTION_ROW_COUNT, end_id)))
        is_finished = wait_until(lambda: cluster.find_pid("frontend-0") != frontend_pid or has_read_records(end_id), 40, 0.1)
        is_alive = cluster.find_pid("frontend-0") == frontend_pid
        if not (is_finished and is_alive):
            break
    memory_errors = find_memory_errors()
    print(f"{end_id=} {is_alive=} {is_finished=} live_mib={is_alive and is_finished and measure_live_mib(frontend_pid)}", len(memory_errors), memory_errors[:2])
sys.exit(bool(memory_errors) or not (is_finished and is_alive))
