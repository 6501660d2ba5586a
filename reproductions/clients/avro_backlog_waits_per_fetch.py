"""Exits 1 if a backlog with unknown schema ids costs 15 s per fetch response, because another partition receives valid records meanwhile.

All invalid records are in the topic before the table exists, so one wait must cover them. With --control the other partition is idle.
"""
import os, sys, time
from harness import *
from clients_support import *

SCHEMA = {"type": "record", "name": "Reading", "fields": [{"name": "id", "type": "int"}, {"name": "note", "type": "string"}]}
RECORD_COUNT = 20_000

with exit_on_setup_failure(), KafkaBroker(17668) as broker, Cluster("avro_backlog", 17660, workers=1) as cluster:
    broker.run_command("create", "readings", 3)
    broker.send_records("readings", [encode_avro(1 if index % 500 else 99, index, os.urandom(500).hex()) for index in range(RECORD_COUNT)])
    cluster.run_sql(f"CREATE TABLE readings (id int) WITH ({broker.format_options('readings', 'avro')}, "
                    f"on_error = 'skip', schema_registry_url = '{SchemaRegistry({1: SCHEMA}).url}')")
    start_time, offset = time.time(), 0
    while offset < RECORD_COUNT and time.time() - start_time < 50:
        if not IS_CONTROL:
            # The default of 2 readers gives partitions 0 and 2 to one of them.
            broker.send_records("readings", [encode_avro(1, -1, "")], 2)
        time.sleep(0.5)
        offset = cluster.run_sql("SELECT coalesce(max(next_offset), 0) FROM termflow.kafka_partitions WHERE kafka_partition = 0")[0][0]
    print(f"expected={RECORD_COUNT} {offset=} after {time.time() - start_time:.0f} s;", cluster.run_sql("SELECT state, last_error FROM termflow.kafka_readers"))
sys.exit(offset < RECORD_COUNT)
