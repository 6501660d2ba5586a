"""Exits 1 if a Debezium truncate is misordered with snapshot events without a position or source.ts_ms. With --control the topics have one partition."""
import json, sys, time
from harness import *
from clients_support import *

START_MILLIS = (int(time.time()) - 3600) * 1000


def create_snapshot_event(key, read_second, file_name="", position=0, source_millis=0):
    source = {"server_id": 0, "file": file_name, "pos": position, "ts_ms": source_millis}
    return {"op": "r", "after": {"id": key}, "source": source, "ts_ms": START_MILLIS + 1000 * read_second}


def create_truncate_event(start_second, read_second):
    source = {"server_id": 1, "file": "binlog.000005", "pos": 900, "ts_ms": START_MILLIS + 1000 * start_second}
    return {"op": "t", "source": source, "ts_ms": START_MILLIS + 1000 * read_second}


def check_table(table, events, expected):
    """Each event is stored before the next is sent."""
    broker.run_command("create", table, 1 if IS_CONTROL else 2)
    cluster.run_sql(f"CREATE TABLE {table} (id int PRIMARY KEY) WITH ({broker.format_options(table)}, envelope = 'debezium')")
    for count, event in enumerate(events, 1):
        broker.send_records(table, [json.dumps(event)], 0 if IS_CONTROL or event["op"] == "t" else 1)
        assert wait_until(lambda: cluster.run_sql(f"SELECT sum(next_offset) FROM termflow.kafka_partitions WHERE table_name = '{table}'") == [(count,)], 30)
    is_correct = wait_until(lambda: cluster.run_sql(f"TABLE {table} ORDER BY id") == expected, 10)
    print(f"{table}: {expected=} actual={cluster.run_sql(f'TABLE {table} ORDER BY id')}")
    return is_correct


with exit_on_setup_failure(), KafkaBroker(17728) as broker, Cluster("debezium_untimed_snapshot", 17720, workers=1) as cluster:
    results = [
        # The connector emits row 2 after the truncate has started, but before it reads that event.
        check_table("no_position", [create_snapshot_event(1, 0), create_snapshot_event(2, 12), create_truncate_event(10, 15),
                                    create_snapshot_event(3, 20)], [(3,)]),
        # The connector reads the truncate late, and emits row 2 in the same millisecond. Its source time breaks the tie.
        check_table("lagging", [create_truncate_event(0, 200), create_snapshot_event(1, 201, source_millis=START_MILLIS + 90_000),
                                create_snapshot_event(2, 200, source_millis=START_MILLIS + 90_000)], [(1,), (2,)]),
        # Each snapshot is from another server than the truncate.
        check_table("failover", [create_snapshot_event(1, 0, "binlog.000009", 154), create_truncate_event(600, 600),
                                 create_snapshot_event(2, 1200, "binlog.000002", 154)], [(2,)])]
sys.exit(not all(results))
