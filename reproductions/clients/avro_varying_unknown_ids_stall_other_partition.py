"""Exits 1 if a partition with only valid records gets one fetch per 15 s, because another one keeps receiving different unknown schema ids.

A producer of Avro without Confluent's framing sends those, if its first byte is 0. With --control all invalid records have the same id.
"""
import itertools, os, sys, time
from harness import *
from clients_support import *

SCHEMA = {"type": "record", "name": "Reading", "fields": [{"name": "id", "type": "int"}, {"name": "note", "type": "string"}]}
RECORD_COUNT = 20_000
unknown_ids = itertools.repeat(100) if IS_CONTROL else itertools.count(100)

with exit_on_setup_failure(), KafkaBroker(17668) as broker, Cluster("avro_varying_ids", 17660, workers=1) as cluster:
    broker.run_command("create", "readings", 3)
    broker.send_records("readings", [encode_avro(1, index, os.urandom(500).hex()) for index in range(RECORD_COUNT)])
    # The default of 2 readers gives partitions 0 and 2 to one of them.
    broker.send_records("readings", [encode_avro(next(unknown_ids), -1, "")], 2)
    cluster.run_sql(f"CREATE TABLE readings (id int) WITH ({broker.format_options('readings', 'avro')}, "
                    f"schema_registry_url = '{SchemaRegistry({1: SCHEMA}).url}')")
    start_time, row_count = time.time(), 0
    while row_count < RECORD_COUNT and time.time() - start_time < 90:
        broker.send_records("readings", [encode_avro(next(unknown_ids), -1, "")], 2)
        time.sleep(0.5)
        row_count = cluster.run_sql("SELECT count(*) FROM readings")[0][0]
    print(f"expected={RECORD_COUNT} {row_count=} after {time.time() - start_time:.0f} s")
sys.exit(row_count < RECORD_COUNT)
