"""Exits 1 if a frontend runs out of memory or stops reading because its Kafka tables have a backlog of small records after its restart.

With --control the same records arrive while the frontend is running, and each batch is read before the next.
"""
import json, os, sys, time
from harness import *
from clients_support import *

TABLE_COUNT = 24
PARTITION_COUNT, PARTITION_RECORD_COUNT = 32, 2500


def has_read_records(record_count):
    return cluster.run_sql("SELECT sum(next_offset) FROM termflow.kafka_partitions") == [(TABLE_COUNT * record_count,)]


with (exit_on_setup_failure(), KafkaBroker(17648) as broker,
      Cluster("kafka_backlog", 17640, workers=1, heap_options={"FRONTEND": ""}, arguments=["--memory", "frontend=512MB"]) as cluster):
    broker.run_command("create", "events", PARTITION_COUNT)
    for index in range(TABLE_COUNT):
        cluster.run_sql(f"CREATE TABLE events_{index} (id int) WITH ({broker.format_options('events')})")
    assert wait_until(lambda: has_read_records(0), 30)
    if not IS_CONTROL:
        cluster.kill_nodes("frontend-0")
    records = [json.dumps({"id": index, "note": os.urandom(500).hex()}) for index in range(PARTITION_RECORD_COUNT)]
    for partition in range(PARTITION_COUNT):
        broker.send_records("events", records, partition)
        assert not IS_CONTROL or wait_until(lambda: has_read_records((partition + 1) * PARTITION_RECORD_COUNT), 30)
    if not IS_CONTROL:
        cluster.start_node("frontend-0")
        assert wait_until(lambda: cluster.find_pid("frontend-0"), 10, 0.02)
    is_finished = wait_until(lambda: not cluster.find_pid("frontend-0") or has_read_records(PARTITION_COUNT * PARTITION_RECORD_COUNT), 120)
    is_alive = bool(cluster.find_pid("frontend-0"))
    print(f"{is_alive=} {is_finished=}", [line[:200] for line in open(f"{cluster.directory}/logs/frontend-0.log") if "OutOfMemory" in line][:1])
    result = cluster.try_sql("SELECT 1")
print(f"SELECT 1: {result}")
sys.exit(result != [(1,)] or not is_finished)
