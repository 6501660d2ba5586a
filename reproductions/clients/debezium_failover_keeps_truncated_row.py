"""Exits 1 if a truncated row remains after a MySQL failover, or a new snapshot is skipped.

With --control all events are from one binlog.
"""
import json, sys, time
from harness import *
from clients_support import *

START_MILLIS = (int(time.time()) - 60) * 1000


def create_binlog_source(file_number, transaction, second):
    return {"server_id": 1, "gtid": f"3e11fa47-71ca-11e1-9e33-c80aa9429562:{transaction}", "file": f"binlog.{file_number:06}",
            "pos": 300 * transaction, "ts_ms": START_MILLIS + 1000 * second}


def check_table(table, events, expected):
    """An event is (operation, key, source, second at which the connector read it). Each is stored before the next is sent."""
    broker.run_command("create", table, 3)
    cluster.run_sql(f"CREATE TABLE {table} (id int PRIMARY KEY) WITH ({broker.format_options(table)}, envelope = 'debezium')")
    for count, (operation, key, source, second) in enumerate(events, 1):
        event = {"op": operation, "after": key and {"id": key}, "source": source, "ts_ms": START_MILLIS + 1000 * second + 200}
        broker.send_records(table, [(key and json.dumps({"id": key}), json.dumps(event))], key or 0)
        assert wait_until(lambda: cluster.run_sql(f"SELECT sum(next_offset) FROM termflow.kafka_partitions WHERE table_name = '{table}'") == [(count,)], 30)
    wait_until(lambda: cluster.run_sql(f"TABLE {table} ORDER BY id") == expected, 3)
    actual = cluster.run_sql(f"TABLE {table} ORDER BY id")
    errors = cluster.run_sql(f"SELECT kind FROM termflow.kafka_errors WHERE table_name = '{table}'")
    print(f"{table}: {expected=} {actual=} {errors=}")
    return actual == expected and not errors


with exit_on_setup_failure(), KafkaBroker(17728) as broker, Cluster("debezium_truncated_row", 17720, workers=1) as cluster:
    lower_file, higher_file = (7, 7) if IS_CONTROL else (2, 20)
    snapshot = {**create_binlog_source(7, 499, 0), "server_id": 0, "gtid": None, "snapshot": "last"}
    new_snapshot = {**create_binlog_source(lower_file, 501, 30), "server_id": 0, "gtid": None, "snapshot": "last"}
    change, truncate = create_binlog_source(7, 499, 0), create_binlog_source(7, 500, 1)
    results = [
        # The truncate starts first, waits for the change, and is read from the replica.
        check_table("waiting", [("c", 1, create_binlog_source(7, 499, 2), 2), ("t", None, create_binlog_source(lower_file, 500, 1), 20)], []),
        # The connector repeats the change from a replica, and the truncate from the primary.
        check_table("repeated", [("c", 1, change, 0), ("t", None, truncate, 1), ("c", 1, create_binlog_source(higher_file, 499, 0), 15),
                                 ("t", None, truncate, 30)], []),
        check_table("snapshot", [("r", 1, snapshot, 0), ("t", None, create_binlog_source(lower_file, 500, 20), 20)], []),
        check_table("new_snapshot", [("t", None, truncate, 1), ("r", 1, new_snapshot, 30)], [(1,)])]
sys.exit(not all(results))
