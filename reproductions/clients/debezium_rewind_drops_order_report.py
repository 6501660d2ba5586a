"""Exits 1 if a change is deleted by an earlier truncate that arrives after it and after a malformed record.

The change is from a replica's binlog of the same name (LOSS-41), and arrives before the truncate. With --control there is no malformed record.
"""
import json, sys, time
from harness import *
from clients_support import *

START_MILLIS = (int(time.time()) - 60) * 1000


def encode_event(key, position, second):
    source = {"server_id": 1, "file": "binlog.000007", "pos": position, "ts_ms": START_MILLIS + 1000 * second}
    return key and json.dumps({"id": key}), json.dumps({"op": "c" if key else "t", "after": key and {"id": key}, "source": source, "ts_ms": source["ts_ms"] + 200})


with exit_on_setup_failure(), KafkaBroker(17728) as broker, Cluster("debezium_rewind_report", 17720, workers=1) as cluster:
    broker.run_command("create", "orders", 2)
    cluster.run_sql(f"CREATE TABLE orders (id int PRIMARY KEY) WITH ({broker.format_options('orders')}, envelope = 'debezium', on_error = 'skip')")
    broker.send_records("orders", [encode_event(1, 300, 20)] + ([] if IS_CONTROL else ["malformed"]), 1)
    assert wait_until(lambda: cluster.run_sql("TABLE orders") == [(1,)], 30)
    time.sleep(1)
    broker.send_records("orders", [encode_event(None, 9000, 1)])
    broker.send_records("orders", [encode_event(2, 9300, 30)], 0)
    assert wait_until(lambda: (2,) in cluster.run_sql("TABLE orders"), 30)
    actual = cluster.run_sql("TABLE orders ORDER BY id")
print(f"expected=[(1,), (2,)] {actual=}")
sys.exit(actual != [(1,), (2,)])
