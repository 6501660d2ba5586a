# Expected failure: CRASH-16 (intermittent)
"""Exits 1 if a frontend runs out of memory because 192 idle readers receive batches of 900 KB at the same time.

With --control the batches have 45 KB.
"""
import base64, json, os, re, sys
from harness import *
from clients_support import *

TABLE_COUNT, RECORD_COUNT, RECORD_BYTES = 96, 20, 45_000 if IS_CONTROL else 900_000


def has_memory_error():
    with open(f"{cluster.directory}/logs/frontend-0.log") as log:
        return bool(re.search("OutOfMemory|GC overhead|heap space", log.read()))


with (exit_on_setup_failure(), KafkaBroker(17828) as broker,
      Cluster("kafka_idle_readers", 17820, workers=1, heap_options={"FRONTEND": ""}, arguments=["--memory", "frontend=256MB"]) as cluster):
    broker.run_command("create", "events", 2)
    for index in range(TABLE_COUNT):
        cluster.run_sql(f"CREATE TABLE events_{index} (id int) WITH ({broker.format_options('events')})")
    assert wait_until(lambda: cluster.run_sql("SELECT count(end_offset) FROM termflow.kafka_partitions", 5) == [(2 * TABLE_COUNT,)], 60)
    for index in range(RECORD_COUNT):
        note = base64.b64encode(os.urandom(RECORD_BYTES * 3 // 4)).decode()
        broker.send_records("events", [json.dumps({"id": index, "note": note})], index % 2)
    # A frontend without free memory enforces no statement_timeout, so only its log is read.
    is_exhausted = wait_until(has_memory_error, 15)
    cluster.kill_nodes("frontend-0")
print(f"{is_exhausted=}")
sys.exit(bool(is_exhausted))
