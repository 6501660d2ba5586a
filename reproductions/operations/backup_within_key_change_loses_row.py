"""Exits 1 if a key change that omits a value loses its row, because a backup has its deletion and not its late creation.

With --control the creation is in the backup too.
"""
from operator_support import *
from clients_support import KafkaBroker
from key_change_support import *


def wait_for_records(cluster, record_count):
    query = "SELECT sum(next_offset) FROM termflow.kafka_partitions"
    check_setup(wait_until(lambda: cluster.run_sql(query) == [(record_count,)], 60), f"the table did not read {record_count} records")


def has_bug():
    deletion, tombstone, creation = create_key_change(1, 2, lsn=20)
    with create_backup_path() as backup_path, KafkaBroker(17668) as broker:
        with Cluster("key_change_source", 17660, workers=1) as source:
            broker.run_command("create", "products", 2)
            broker.send_records("products", [create_event("c", 1, "old", lsn=10), deletion, tombstone])
            if IS_CONTROL:
                broker.send_records("products", [creation], partition=1)
            create_table(source, broker, "products")
            wait_for_records(source, 4 if IS_CONTROL else 3)
            require_command(source, "backup", backup_path)
        if not IS_CONTROL:
            broker.send_records("products", [creation], partition=1)
        with Cluster("key_change_target", 17660, workers=1) as target:
            require_command(target, "restore", backup_path)
            wait_for_records(target, 4)
            actual = select_prefixes(target, "products")
            print(f"expected=[(2, 'old')] {actual=} errors={target.run_sql('SELECT kind FROM termflow.kafka_errors')}")
            return actual != [(2, "old")]


run_main(has_bug)
