"""Exits 1 if a key change that omits a value keeps an outdated one, because the partition of the old key is late."""
import sys
from harness import *
from clients_support import *
from key_change_support import *

EXPECTED = [(2, "new")]

with exit_on_setup_failure(), KafkaBroker(17668) as broker, Cluster("key_change_late_update", 17660, workers=1) as cluster:
    broker.run_command("create", "products", 2)
    broker.send_records("products", [create_event("c", 1, "old", lsn=10)])
    create_table(cluster, broker, "products")
    assert wait_until(lambda: select_prefixes(cluster, "products"), 60)
    deletion, tombstone, creation = create_key_change(1, 2, lsn=30)
    broker.send_records("products", [creation], partition=1)
    if not IS_CONTROL:
        assert wait_until(lambda: cluster.run_sql("SELECT sum(next_offset) FROM termflow.kafka_partitions") == [(2,)], 60)
        assert select_prefixes(cluster, "products") == [(1, "old")]
    broker.send_records("products", [create_event("u", 1, "new", lsn=20), deletion, tombstone])
    assert wait_until(lambda: cluster.run_sql("SELECT sum(next_offset) FROM termflow.kafka_partitions") == [(5,)], 60)
    actual = select_prefixes(cluster, "products")
    print(f"expected={EXPECTED} actual={actual} errors={cluster.run_sql('SELECT kind FROM termflow.kafka_errors')}")
sys.exit(actual != EXPECTED)
