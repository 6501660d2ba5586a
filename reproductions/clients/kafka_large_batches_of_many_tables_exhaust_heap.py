# Expected failure: CRASH-16 (intermittent)
"""Exits 1 if a frontend runs out of memory because many Kafka tables have a backlog of batches within Kafka's default limit of 1 MB.

With --control the backlog has the same size in batches of 45 KB.
"""
import base64, json, os, re, sys, threading
from harness import *
from clients_support import *

TABLE_COUNT, PARTITION_COUNT = 96, 2
RECORD_COUNT, RECORD_BYTES = (200, 45_000) if IS_CONTROL else (10, 900_000)


def has_read_records(record_count):
    return cluster.run_sql("SELECT sum(next_offset) FROM termflow.kafka_partitions", 5) == [(TABLE_COUNT * record_count,)]


with (exit_on_setup_failure(), KafkaBroker(17828) as broker,
      Cluster("kafka_large_batches", 17820, workers=1, heap_options={"FRONTEND": ""}, arguments=["--memory", "frontend=256MB"]) as cluster):
    broker.run_command("create", "events", PARTITION_COUNT)
    for index in range(TABLE_COUNT):
        cluster.run_sql(f"CREATE TABLE events_{index} (id int) WITH ({broker.format_options('events')})")
    assert wait_until(lambda: has_read_records(0), 30)
    cluster.kill_nodes("frontend-0")
    for index in range(PARTITION_COUNT * RECORD_COUNT):
        note = base64.b64encode(os.urandom(RECORD_BYTES * 3 // 4)).decode()
        broker.send_records("events", [json.dumps({"id": index, "note": note})], index % PARTITION_COUNT)
    # A frontend without free memory enforces no statement_timeout.
    timer = threading.Timer(60, cluster.kill_nodes, ["frontend-0"])
    timer.start()
    cluster.start_node("frontend-0")
    wait_until(lambda: cluster.find_pid("frontend-0"), 10, 0.02)
    is_finished = wait_until(lambda: not cluster.find_pid("frontend-0") or has_read_records(PARTITION_COUNT * RECORD_COUNT), 70)
    is_alive = bool(cluster.find_pid("frontend-0"))
    print("SELECT 1:", cluster.try_sql("SELECT 1", 5), "offsets:", cluster.try_sql("SELECT sum(next_offset) FROM termflow.kafka_partitions", 5))
    timer.cancel()
    memory_errors = [line[:200] for line in open(f"{cluster.directory}/logs/frontend-0.log") if re.search("OutOfMemory|GC overhead|heap space", line)]
print(f"{is_alive=} {is_finished=}", len(memory_errors), memory_errors[-1:])
sys.exit(bool(memory_errors) or not (is_alive and is_finished))
