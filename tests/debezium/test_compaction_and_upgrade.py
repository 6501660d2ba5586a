"""Debezium tables on compacted topics, and Kafka tables of release 9ed61b1f."""

import json
import subprocess
import time

import pytest

from clients_support import KafkaBroker
from debezium.test_merge_state import OMITTED, Topic, run_client
from harness import wait_until


class CompactingBroker(KafkaBroker):
    def start_broker(self):
        with open(f"{self.directory}/server.properties", "a") as settings:
            settings.write(
                "\nlog.cleaner.enable=true\nlog.cleaner.backoff.ms=200\nlog.cleaner.min.cleanable.ratio=0.01"
            )
            settings.write("\nlog.cleaner.dedupe.buffer.size=8000000\nlog.roll.ms=2000\nlog.cleanup.policy=compact\n")
        super().start_broker()


def get_stops(cluster, name):
    query = f"SELECT last_error FROM termflow.kafka_readers WHERE table_name = '{name}' AND state = 'STOPPED'"
    return cluster.run_sql(query)


def wait_for_offset(cluster, name, offset):
    query = f"SELECT sum(next_offset) FROM termflow.kafka_partitions WHERE table_name = '{name}'"
    assert wait_until(lambda: cluster.run_sql(query) == [(offset,)] or get_stops(cluster, name), 90)


@pytest.mark.parametrize("is_compacted", [True, False])
def test_repeat_whose_originals_were_compacted(is_compacted, cluster, private_ports, exit_stack):
    broker = exit_stack.enter_context((CompactingBroker if is_compacted else KafkaBroker)(next(private_ports)))
    broker.run_command("create", "orders", 1)
    topic = Topic(broker, "orders", cluster)
    # The connector crashes and repeats three events. The segment is closed before the third.
    for row_id in (1, 2, 3, 1, 2):
        topic.send_event("c", 10 * row_id, (row_id, 0, "a"))
    time.sleep(3)
    topic.send_event("c", 30, (3, 0, "a"))
    time.sleep(5)
    topic.create_table()
    topic.assert_rows((1, 0, "a"), (2, 0, "a"), (3, 0, "a"))


def format_event(operation, lsn, before, after):
    source = {"connector": "postgresql", "lsn": lsn, "txId": lsn, "ts_ms": 1_700_000_000_000 + lsn}
    event = {"op": operation, "before": before, "after": after, "source": source, "ts_ms": source["ts_ms"] + 1}
    row = after or before
    key = row and json.dumps({"id": row["id"]})
    return [(key, json.dumps(event))] + [(key, None)] * (operation == "d")


def create_rows(**members):
    return [format_event("c", 10 + n, None, {"id": n, "code": n - 1, **members})[0] for n in (1, 2, 3)]


DEBEZIUM = ", envelope = 'debezium'"
KEY_CHANGE = [
    *format_event("d", 20, {"id": 3}, None),
    *format_event("c", 20, None, {"id": 4, "body": OMITTED}),
]
UPDATE_AND_DELETION = [
    *format_event("u", 20, None, {"id": 3, "body": OMITTED}),
    *format_event("d", 21, {"id": 3}, None),
]
UPDATES = [
    *format_event("u", 20, None, {"id": 3, "body": OMITTED}),
    *format_event("u", 21, None, {"id": 3, "body": "c"}),
]
# The columns, options, records before and after the upgrade, query and expected rows.
UPGRADE_CASES = {
    # Without REPLICA IDENTITY FULL, Debezium sends 0 for the NOT NULL columns of a deletion.
    "deletion_by_record_key": (
        "code int PRIMARY KEY, id int", DEBEZIUM, create_rows(), format_event("d", 20, {"id": 3, "code": 0}, None),
        "id", [(1,), (2,)],
    ),
    "update_by_record_key": (
        "code int PRIMARY KEY, id int", DEBEZIUM, create_rows(), format_event("u", 20, None, {"id": 3, "code": 9}),
        "code", [(0,), (1,), (9,)],
    ),
    "repeated_key_change": (
        "id int PRIMARY KEY, body text", DEBEZIUM,
        create_rows(body="b") + KEY_CHANGE,
        KEY_CHANGE, "id, body", [(1, "b"), (2, "b"), (4, "b")],
    ),
    "half_read_key_change": (
        "id int PRIMARY KEY, body text", DEBEZIUM, create_rows(body="b") + KEY_CHANGE[:2], KEY_CHANGE[2:],
        "id, body", [(1, "b"), (2, "b"), (4, "b")],
    ),
    "repeated_update_and_deletion": (
        "id int PRIMARY KEY, body text", DEBEZIUM,
        create_rows(body="b") + UPDATE_AND_DELETION,
        UPDATE_AND_DELETION, "id, body", [(1, "b"), (2, "b")],
    ),
    "repeated_update_of_large_value": (
        "id int PRIMARY KEY, body text", DEBEZIUM,
        create_rows(body="b") + UPDATES,
        UPDATES, "id, body", [(1, "b"), (2, "b"), (3, "c")],
    ),
    "upsert": (
        "id text PRIMARY KEY", "", [('"a"', '{"id": "\\"a\\""}'), ("b", '{"id": "b"}')], [('"a"', None)],
        "id", [("b",)],
    ),
}  # fmt: skip
# A stop is what the manual promises for these.
STOPPING_CASES = ("deletion_by_record_key", "update_by_record_key", "half_read_key_change")


@pytest.mark.parametrize("method", ["restart", "restore"])
def test_tables_of_third_release_continue(method, start_cluster, start_kafka, third_release, tmp_path):
    broker, cluster = start_kafka(), start_cluster(workers=1, release=third_release)
    for name, (columns, options, earlier_records, *_) in UPGRADE_CASES.items():
        broker.run_command("create", name, 1)
        broker.send_records(name, earlier_records)
        cluster.run_sql(f"CREATE TABLE {name} ({columns}) WITH ({broker.format_options(name)}{options})")
    for name, (_, _, earlier_records, *_) in UPGRADE_CASES.items():
        wait_for_offset(cluster, name, len(earlier_records))
    assert cluster.run_sql("TABLE termflow.kafka_errors") == []
    if method == "restart":
        cluster.restart()
    else:
        command = [third_release / "bin/termflow", "backup", "--frontend", f"127.0.0.1:{cluster.port}", tmp_path / "b"]
        subprocess.run(command, check=True)
        cluster.run_command("stop")
        cluster = start_cluster(workers=1)
        run_client(cluster, "restore", tmp_path / "b")
    failures = []
    for name, (_, _, _, later_records, *_) in UPGRADE_CASES.items():
        broker.send_records(name, later_records)
    for name, (_, _, earlier_records, later_records, columns, expected) in UPGRADE_CASES.items():
        wait_for_offset(cluster, name, len(earlier_records) + len(later_records))
        actual, stops = cluster.run_sql(f"SELECT {columns} FROM {name} ORDER BY 1"), get_stops(cluster, name)
        if (stops and name not in STOPPING_CASES) or (not stops and actual != expected):
            failures.append(f"{name}: {actual=} {expected=} {stops[:1]=}")
    assert not failures, "\n".join(failures)
