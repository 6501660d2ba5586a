"""Exits 1 if a key change that omits a value loses its row when its events are in two partitions and have no headers."""
import sys
from harness import *
from clients_support import *
from key_change_support import *

EXPECTED = [(2, "old")]

with exit_on_setup_failure(), KafkaBroker(17668) as broker, Cluster("key_change_without_headers", 17660, workers=1) as cluster:
    broker.run_command("create", "products", 2)
    deletion, tombstone, creation = [record if IS_CONTROL else record[:2] for record in create_key_change(1, 2, lsn=20)]
    broker.send_records("products", [create_event("c", 1, "old", lsn=10), deletion, tombstone])
    broker.send_records("products", [creation], partition=1)
    create_table(cluster, broker, "products")
    assert wait_until(lambda: cluster.run_sql("SELECT sum(next_offset) FROM termflow.kafka_partitions") == [(4,)], 60)
    actual = select_prefixes(cluster, "products")
    print(f"expected={EXPECTED} actual={actual} errors={cluster.run_sql('SELECT kind FROM termflow.kafka_errors')}")
sys.exit(actual != EXPECTED)
