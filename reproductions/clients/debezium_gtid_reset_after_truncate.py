"""Exits 1 if changes within a minute of a TRUNCATE are skipped, because the source has restarted its binlog and GTIDs.

RESET MASTER does so with the same UUID and server_id, and so does a rebuilt MariaDB server. With --control the events have no GTIDs.
"""
import json, sys, time
from harness import *
from clients_support import *

START_MILLIS = (int(time.time()) - 60) * 1000
record_count = 0


def send_event(file_number, transaction, second, key=None):
    """Sends an insert of key, or else a truncate, and waits until the table has read it."""
    global record_count
    source = {"connector": "mysql", "server_id": 1, "gtid": None if IS_CONTROL else f"3e11fa47-71ca-11e1-9e33-c80aa9429562:{transaction}",
              "file": f"binlog.{file_number:06}", "pos": 300 * transaction, "ts_ms": START_MILLIS + 1000 * second}
    event = {"op": "c" if key else "t", "after": key and {"id": key}, "source": source, "ts_ms": source["ts_ms"] + 200}
    broker.send_records("orders", [(key and json.dumps({"id": key}), json.dumps(event))], key % 3 if key else 0)
    record_count += 1
    assert wait_until(lambda: cluster.run_sql("SELECT sum(next_offset) FROM termflow.kafka_partitions") == [(record_count,)], 30)


with exit_on_setup_failure(), KafkaBroker(17728) as broker, Cluster("debezium_gtid_reset", 17720, workers=1) as cluster:
    broker.run_command("create", "orders", 3)
    cluster.run_sql(f"CREATE TABLE orders (id int PRIMARY KEY) WITH ({broker.format_options('orders')}, envelope = 'debezium')")
    send_event(7, 499, 0, key=1)
    send_event(7, 500, 1)
    # RESET MASTER, and a restart of the connector.
    send_event(1, 1, 30, key=2)
    send_event(1, 2, 40, key=3)
    actual = cluster.run_sql("TABLE orders ORDER BY id")
    errors = cluster.run_sql("SELECT kind, kafka_partition, first_offset FROM termflow.kafka_errors")
print(f"expected=[(2,), (3,)] {actual=} {errors=}")
sys.exit(actual != [(2,), (3,)])
