"""Exits 1 if an Avro record is skipped because the registry receives its schema only after the reader's timeout, or after 60 s.

With --control the registry receives it after 2 s.
"""
import sys
from harness import *
from clients_support import *

schemas = {}

with exit_on_setup_failure(), KafkaBroker(17668) as broker, Cluster("avro_long_lag", 17660, workers=1) as cluster:
    registry = SchemaRegistry(schemas)
    broker.run_command("create", "readings", 1)
    broker.send_records("readings", [encode_avro(1, 7)])
    cluster.run_sql(f"CREATE TABLE readings (id int) WITH ({broker.format_options('readings', 'avro')}, schema_registry_url = '{registry.url}')")
    query = "SELECT next_offset FROM termflow.kafka_partitions"
    wait_until(lambda: cluster.run_sql(query) == [(1,)], 2 if IS_CONTROL else 60)
    schemas[1] = {"type": "record", "name": "Reading", "fields": [{"name": "id", "type": "int"}]}
    wait_until(lambda: cluster.run_sql("TABLE readings"), 30 if IS_CONTROL else 3)
    actual = cluster.run_sql("TABLE readings")
    print(f"expected=[(7,)] {actual=}")
sys.exit(actual != [(7,)])
