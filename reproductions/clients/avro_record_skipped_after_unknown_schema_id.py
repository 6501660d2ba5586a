"""Exits 1 if an Avro record gets no retries at a lagging registry, because an earlier record named a schema id that does not exist.

With --control the earlier records are valid.
"""
import sys, threading
from harness import *
from clients_support import *

SCHEMA = {"type": "record", "name": "Reading", "fields": [{"name": "id", "type": "int"}]}
INVALID_COUNT = 20
schemas = {1: SCHEMA}

with exit_on_setup_failure(), KafkaBroker(17668) as broker, Cluster("avro_unknown_id", 17660, workers=1) as cluster:
    broker.run_command("create", "readings", 1)
    broker.send_records("readings", [encode_avro(1 if IS_CONTROL else 100 + index, 0) for index in range(INVALID_COUNT)])
    cluster.run_sql(f"CREATE TABLE readings (id int) WITH ({broker.format_options('readings', 'avro')}, "
                    f"on_error = 'skip', schema_registry_url = '{SchemaRegistry(schemas).url}')")
    # The invalid records reach the age at which they are skipped together.
    wait_for_offset(cluster, "readings", INVALID_COUNT)
    broker.send_records("readings", [encode_avro(2, 7)])
    threading.Timer(2, schemas.update, [{2: SCHEMA}]).start()
    wait_for_offset(cluster, "readings", INVALID_COUNT + 1)
    actual = cluster.run_sql("SELECT id FROM readings WHERE id > 0")
    print(f"expected=[(7,)] {actual=}")
sys.exit(actual != [(7,)])
