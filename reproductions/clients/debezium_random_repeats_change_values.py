"""Exits 1 if random changes of a few reused keys, which Debezium repeats after crashes, leave a table unlike its source.

The reader's frontend is killed before each repeat. With --control no event is repeated.
"""
import os, random, sys
from harness import *
from clients_support import *
from key_change_support import *

PARTITION_COUNTS = {"one_partition": 1, "three_partitions": 3, "without_headers": 1}
KEY_COUNT, ROUND_COUNT, CHANGES_PER_ROUND = 8, 3, 150
generator = random.Random(int(os.environ.get("SEED", 1)))
source_rows, changes = {}, []


def create_change(lsn):
    key, other_key = generator.sample(range(KEY_COUNT), 2)
    choice = generator.random()
    if key not in source_rows or choice < 0.1:
        operation = "u" if key in source_rows else "c"
        source_rows[key] = f"{lsn:03}"
        return [create_event(operation, key, source_rows[key], lsn)]
    if other_key not in source_rows:
        source_rows[other_key] = source_rows.pop(key)
        return create_key_change(key, other_key, lsn)
    if choice < 0.4:
        return [create_event("u", key, "__debezium_unavailable_value", lsn)]
    del source_rows[key]
    return [deletion := create_event("d", key, None, lsn), (deletion[0], None)]


def send_changes(broker, first_index):
    """Returns the number of records in all topics."""
    records = [record for change in changes[first_index:] for record in change]
    for table, partition_count in PARTITION_COUNTS.items():
        for partition in range(partition_count):
            broker.send_records(table, [record[:2] if table == "without_headers" else record for record in records
                                        if json.loads(record[0])["id"] % partition_count == partition], partition)
    return len(records) * len(PARTITION_COUNTS)


has_bug, record_count = False, 0
with exit_on_setup_failure(), KafkaBroker(17678) as broker, Cluster("debezium_random_repeats", 17670, workers=1) as cluster:
    for table, partition_count in PARTITION_COUNTS.items():
        broker.run_command("create", table, partition_count)
        create_table(cluster, broker, table)
    [frontend_id] = cluster.list_nodes("frontend")
    for round_index in range(ROUND_COUNT):
        first_index = len(changes) if IS_CONTROL else generator.randint(0, len(changes))
        changes += [create_change(len(changes) + index + 1) for index in range(CHANGES_PER_ROUND if round_index != 1 else 3)]
        if round_index > 0:
            cluster.kill_nodes(frontend_id)
        record_count += send_changes(broker, first_index)
        if round_index > 0:
            cluster.start_node(frontend_id)
        assert wait_until(lambda: cluster.run_sql("SELECT sum(next_offset) FROM termflow.kafka_partitions") == [(record_count,)], 60)
        errors = cluster.run_sql("SELECT table_name, kind, first_offset FROM termflow.kafka_errors WHERE record_value LIKE '{\"op\": \"c\"%'")
        for table in PARTITION_COUNTS:
            actual = select_prefixes(cluster, table)
            print(f"{table}: expected={sorted(source_rows.items())} actual={actual} errors={errors}")
            has_bug |= actual != sorted(source_rows.items()) or bool(errors)
sys.exit(has_bug)
