"""Exits 1 if a reader that restarts between the two events of a Debezium key change gives a later change the wrong omitted value.

The later records have one timestamp. With --control the frontend is not killed.
"""
import sys
from harness import *
from clients_support import *
from key_change_support import *

# For each table, the partitions of keys 1 and 2, and of keys 3 and 4. The reader can visit them in either order.
PARTITIONS = {"ascending": (0, 1), "descending": (1, 0)}
FIRST_CHANGE, LAST_CHANGE = create_key_change(1, 3, 30), create_key_change(1, 4, 50)
EXPECTED = [(3, "aaa"), (4, "bbb")]


def wait_for_records(cluster, count_per_table):
    query = "SELECT sum(next_offset) FROM termflow.kafka_partitions"
    if not wait_until(lambda: cluster.run_sql(query) == [(len(PARTITIONS) * count_per_table,)], 60):
        raise RuntimeError(f"the tables did not read {count_per_table} records each: {cluster.try_sql(query)}")


with exit_on_setup_failure(), KafkaBroker(17698) as broker, Cluster("key_changes_after_kill", 17690, workers=1) as cluster:
    for table, (old_partition, new_partition) in PARTITIONS.items():
        broker.run_command("create", table, 2)
        broker.send_records(table, INITIAL_EVENTS, old_partition)
        broker.send_records(table, FIRST_CHANGE[2:], new_partition)
        create_table(cluster, broker, table)
    wait_for_records(cluster, 3)
    [frontend_id] = cluster.list_nodes("frontend")
    if not IS_CONTROL:
        cluster.kill_nodes(frontend_id)
    broker.run_command("timestamp", int(time.time() * 1000))
    for table, (old_partition, new_partition) in PARTITIONS.items():
        broker.send_records(table, FIRST_CHANGE[:2] + create_key_change(2, 1, 40) + LAST_CHANGE[:2], old_partition)
        broker.send_records(table, LAST_CHANGE[2:], new_partition)
    if not IS_CONTROL:
        cluster.start_node(frontend_id)
    wait_for_records(cluster, 11)
    results = [select_prefixes(cluster, table) for table in PARTITIONS]
    print(f"expected={EXPECTED} actual={results}")
sys.exit(any(rows != EXPECTED for rows in results))
