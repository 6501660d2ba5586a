"""Exits 1 if a truncated row returns, because Debezium repeats its insert, which another MySQL server made in the truncate's second.

The connector reads one binlog with the changes of two servers and times in whole seconds, as in MariaDB Galera. Its crash repeats
the insert and the truncate, with later times in the envelope. With --control one server makes both changes.
"""
import json, sys, time
from harness import *
from clients_support import *

START_MILLIS = (int(time.time()) - 20) * 1000


def create_event(operation, server_id, position, read_millis, row=None):
    source = {"connector": "mariadb", "server_id": server_id, "file": "binlog.000003", "pos": position, "row": 0, "ts_ms": START_MILLIS}
    return row and json.dumps(row), json.dumps({"op": operation, "after": row, "source": source, "ts_ms": START_MILLIS + read_millis})


with exit_on_setup_failure(), KafkaBroker(17748) as broker, Cluster("debezium_other_server", 17740, workers=1) as cluster:
    broker.run_command("create", "orders", 2)
    cluster.run_sql(f"CREATE TABLE orders (id int PRIMARY KEY) WITH ({broker.format_options('orders')}, envelope = 'debezium')")
    for attempt, read_millis in enumerate((300, 9000), 1):
        broker.send_records("orders", [create_event("c", 1 if IS_CONTROL else 2, 100, read_millis, {"id": 1})], 1)
        broker.send_records("orders", [create_event("t", 1, 400, read_millis + 200)], 0)
        broker.send_records("orders", [create_event("c", 1, 700, read_millis + 400, {"id": 2})], 0)
        assert wait_until(lambda: cluster.run_sql("SELECT sum(next_offset) FROM termflow.kafka_partitions") == [(3 * attempt,)], 30)
    actual = cluster.run_sql("SELECT * FROM orders ORDER BY id")
    errors = cluster.run_sql("SELECT kind FROM termflow.kafka_errors")
print(f"expected=[(2,)] {actual=} {errors=}")
sys.exit(actual != [(2,)] or bool(errors))
