"""Exits 1 if a MySQL failover near a TRUNCATE loses a change or keeps a truncated row, although the events' GTIDs order them.

The connector is behind, and reads the primary's last transactions from a replica's binlog, at lower offsets. With --control those offsets are higher.
"""
import json, sys, time
from harness import *
from clients_support import *

START_MILLIS = int(time.time() * 1000) - 20_000
GTID_PREFIXES = {"mysql": "3e11fa47-71ca-11e1-9e33-c80aa9429562:", "mariadb": "0-1-"}
record_count = 0


def send_event(connector, transaction, is_from_replica, key=None):
    """Sends an insert of key, or else a truncate, and waits until the table has read it."""
    global record_count
    source = {"connector": connector, "server_id": 1, "gtid": f"{GTID_PREFIXES[connector]}{transaction}", "file": "binlog.000003",
              "pos": 100 * transaction + (0 if is_from_replica and not IS_CONTROL else 5000), "ts_ms": START_MILLIS + 1000 * transaction}
    event = {"op": "c" if key else "t", "after": key and {"id": key}, "source": source, "ts_ms": START_MILLIS + 15_000 + 100 * record_count}
    broker.send_records(connector, [(key and json.dumps({"id": key}), json.dumps(event))], key % 3 if key else 0)
    record_count += 1
    assert wait_until(lambda: cluster.run_sql("SELECT sum(next_offset) FROM termflow.kafka_partitions") == [(record_count,)], 30)


with exit_on_setup_failure(), KafkaBroker(17728) as broker, Cluster("debezium_gtid", 17720, workers=1) as cluster:
    for topic in GTID_PREFIXES:
        broker.run_command("create", topic, 3)
        cluster.run_sql(f"CREATE TABLE {topic} (id int PRIMARY KEY) WITH ({broker.format_options(topic)}, envelope = 'debezium')")
    # The failover follows the truncate, and repeats an earlier insert.
    send_event("mysql", 1, False, key=1)
    send_event("mysql", 2, False)
    send_event("mysql", 1, True, key=1)
    send_event("mysql", 2, True)
    send_event("mysql", 3, True, key=2)
    # The failover precedes the second truncate.
    send_event("mariadb", 1, False)
    send_event("mariadb", 2, False, key=1)
    send_event("mariadb", 3, True)
    send_event("mariadb", 4, True, key=2)
    wait_until(lambda: cluster.run_sql("TABLE mysql UNION ALL TABLE mariadb") == [(2,), (2,)], 5)
    actual = [cluster.run_sql(f"TABLE {topic}") for topic in GTID_PREFIXES]
    errors = cluster.run_sql("SELECT table_name, kind, kafka_partition, first_offset FROM termflow.kafka_errors")
print(f"expected=[(2,)] in both tables; {actual=} {errors=}")
sys.exit(actual != [[(2,)], [(2,)]] or bool(errors))
