"""Exits 1 if a MySQL snapshot row without a position survives a later truncate of the same connector millisecond.

Where neither a source time nor an offset breaks the tie, the table must stop before the truncate.
With --control the connector emits the truncate 1 ms later.
"""
import json, sys, time
from harness import *
from clients_support import *

START_MILLIS = (int(time.time()) - 3600) * 1000
READ_MILLIS = START_MILLIS + 5000


def check_table(table, snapshot_source_millis, snapshot_partition, has_tie=False):
    """Each event is stored before the next is sent."""
    snapshot = {"op": "r", "after": {"id": 1}, "ts_ms": READ_MILLIS, "source": {"server_id": 0, "file": "", "pos": 0, "ts_ms": snapshot_source_millis}}
    truncate = {"op": "t", "ts_ms": READ_MILLIS + IS_CONTROL, "source": {"server_id": 1, "file": "binlog.000005", "pos": 900, "ts_ms": START_MILLIS + 2000}}
    broker.run_command("create", table, 2)
    cluster.run_sql(f"CREATE TABLE {table} (id int PRIMARY KEY) WITH ({broker.format_options(table)}, envelope = 'debezium')")
    def send_event(event, partition, count):
        broker.send_records(table, [json.dumps(event)], partition)
        assert wait_until(lambda: cluster.run_sql(f"SELECT sum(next_offset) FROM termflow.kafka_partitions WHERE table_name = '{table}'") == [(count,)], 30)
    send_event(snapshot, snapshot_partition, 1)
    send_event(truncate, 0, 1 if has_tie else 2)
    is_stopped = has_tie and "which came first" in wait_for_stop(cluster, table)
    rows, errors = cluster.run_sql(f"TABLE {table}"), cluster.run_sql(f"SELECT kind FROM termflow.kafka_errors WHERE table_name = '{table}'")
    print(f"{table}: {is_stopped=} {rows=} {errors=}")
    return not errors and (is_stopped and rows == [(1,)] if has_tie else not rows)


with exit_on_setup_failure(), KafkaBroker(17728) as broker, Cluster("snapshot_tie", 17720, workers=1) as cluster:
    results = [check_table("untimed", 0, 1, not IS_CONTROL), check_table("timed_before_truncate", START_MILLIS, 1), check_table("same_partition", 0, 0)]
sys.exit(not all(results))
