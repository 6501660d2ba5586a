"""The state behind a Debezium table outlasts faults, backups and upgrades. What it cannot decide stops the table."""

import json
import subprocess

import pytest

from clients_support import wait_for_stop
from harness import wait_until

OMITTED = "__debezium_unavailable_value"


class Topic:
    """Sends events of a source table (id, code, body) whose key is id, to the table `orders`."""

    def __init__(self, broker, name, cluster):
        self.broker, self.name, self.cluster, self.record_count = broker, name, cluster, 0

    def create_table(self, key="id"):
        columns = f"id int, code int, body text, PRIMARY KEY ({key})"
        source = f"{self.broker.format_options(self.name)}, envelope = 'debezium'"
        self.cluster.run_sql(f"CREATE TABLE orders ({columns}) WITH ({source})")
        self.cluster.run_sql("CREATE MATERIALIZED VIEW order_view AS SELECT id, code, body FROM orders")

    def send_event(self, operation, lsn, row=None, partition=0, snapshot="false"):
        """Each LSN is a transaction of its own."""
        source = {"lsn": lsn, "txId": lsn, "ts_ms": 1_700_000_000_000 + lsn, "snapshot": snapshot}
        event = {"op": operation, "source": source, "ts_ms": source["ts_ms"] + 1}
        if row:
            event["before" if operation == "d" else "after"] = dict(zip(("id", "code", "body"), row, strict=True))
        key = row and json.dumps({"id": row[0]})
        records = [(key, json.dumps(event))] + [(key, None)] * (operation == "d")
        self.broker.send_records(self.name, records, partition)
        self.record_count += len(records)

    def assert_rows(self, *expected):
        """Waits until the table has read every record."""
        query = "SELECT sum(next_offset) FROM termflow.kafka_partitions"
        has_read = wait_until(lambda: self.cluster.run_sql(query) == [(self.record_count,)], 60)
        assert has_read, self.cluster.run_sql("TABLE termflow.kafka_readers")
        assert self.cluster.run_sql("SELECT id, code, body FROM orders ORDER BY id") == list(expected)
        assert wait_until(lambda: self.cluster.run_sql("TABLE order_view ORDER BY id") == list(expected), 60)

    def wait_until_running(self):
        query = "SELECT DISTINCT state FROM termflow.kafka_readers"
        assert wait_until(lambda: self.cluster.run_sql(query) == [("RUNNING",)], 60)

    def list_error_kinds(self):
        return [kind for (kind,) in self.cluster.run_sql("SELECT kind FROM termflow.kafka_errors")]


def run_client(cluster, command, path):
    arguments = ["bin/termflow", command, "--frontend", f"127.0.0.1:{cluster.port}", path]
    subprocess.run(arguments, check=True)


def test_state_survives_a_leader_change_added_columns_and_a_restore(start_cluster, start_kafka, tmp_path):
    broker, cluster = start_kafka(), start_cluster(workers=1, log_servers=3)
    broker.run_command("create", "orders", 2)
    topic = Topic(broker, "orders", cluster)
    topic.create_table("code")
    # Events with even ids are in partition 0. Those of partition 1 are late.
    topic.send_event("t", 5)
    topic.send_event("c", 12, (2, 2, "body 2"))
    topic.send_event("d", 20, (2, None, None))
    topic.send_event("c", 21, (8, 3, OMITTED))
    topic.send_event("c", 13, (3, 3, "body 3"), 1)
    topic.send_event("c", 14, (5, 4, "body 5"), 1)
    topic.assert_rows((3, 3, "body 3"), (5, 4, "body 5"))
    topic.send_event("c", 24, (4, 4, "body 4"))
    topic.assert_rows((3, 3, "body 3"), (4, 4, "body 4"))

    [(leader_id,)] = cluster.run_sql("SELECT node_id FROM termflow.nodes WHERE role = 'log' AND is_leader")
    cluster.kill_nodes(leader_id)
    cluster.run_sql("ALTER TABLE orders ADD note text")
    topic.send_event("c", 21, (8, 3, OMITTED))
    topic.assert_rows((3, 3, "body 3"), (4, 4, "body 4"))
    run_client(cluster, "backup", tmp_path / "backup")
    cluster.run_command("stop")
    topic.cluster = start_cluster(workers=1)
    run_client(topic.cluster, "restore", tmp_path / "backup")

    topic.send_event("c", 24, (4, 4, "body 4"))
    topic.send_event("c", 20, (9, 2, OMITTED), 1)
    topic.send_event("d", 21, (3, None, None), 1)
    topic.send_event("u", 22, (5, 6, OMITTED), 1)
    topic.assert_rows((4, 4, "body 4"), (5, 6, "body 5"), (8, 3, "body 3"), (9, 2, "body 2"))
    topic.send_event("t", 23, partition=1)
    topic.assert_rows((4, 4, "body 4"))
    assert topic.list_error_kinds() == []


@pytest.mark.parametrize("release_name", ["second_release", "third_release", "fourth_release"])
def test_table_of_an_earlier_release_continues(release_name, request, start_cluster, start_kafka):
    broker, cluster = start_kafka(), start_cluster(workers=1, release=request.getfixturevalue(release_name))
    partition_count = 2 if release_name == "third_release" else 1
    broker.run_command("create", "orders", partition_count)
    topic = Topic(broker, "orders", cluster)
    topic.create_table()
    for row_id in (2, 4, 6, 8):
        topic.send_event("c", 10 + row_id, (row_id, 0, f"body {row_id}"))
    topic.assert_rows(*[(row_id, 0, f"body {row_id}") for row_id in (2, 4, 6, 8)])

    cluster.restart()
    topic.send_event("c", 18, (8, 0, "body 8"))
    topic.send_event("u", 20, (2, 1, OMITTED))
    topic.send_event("d", 21, (4, None, None))
    topic.send_event("d", 40, (6, None, None))
    topic.send_event("c", 40, (7, 0, OMITTED), partition_count - 1)
    topic.assert_rows((2, 1, "body 2"), (7, 0, "body 6"), (8, 0, "body 8"))
    # With two partitions, a truncate can arrive after later events.
    topic.send_event("t", 30 if partition_count == 2 else 50)
    topic.assert_rows(*[(7, 0, "body 6")] * (partition_count == 2))
    assert topic.list_error_kinds() == []


def test_key_that_moves_to_an_added_partition_keeps_its_latest_event(cluster, kafka, create_topic):
    topic = Topic(kafka, create_topic(), cluster)
    topic.create_table()
    topic.send_event("c", 10, (1, 0, "first"))
    topic.assert_rows((1, 0, "first"))
    kafka.run_command("grow", topic.name, 2)
    topic.send_event("u", 30, (1, 0, "third"), 1)
    topic.send_event("d", 31, (3, None, None), 1)
    topic.assert_rows((1, 0, "third"))
    topic.send_event("u", 20, (1, 0, "second"))
    topic.send_event("c", 21, (3, 0, "deleted"))
    topic.assert_rows((1, 0, "third"))


def test_stop_is_exactly_before_the_event_without_a_row(cluster, kafka, create_topic):
    topic = Topic(kafka, create_topic(), cluster)
    topic.send_event("c", 10, (1, 0, "a"))
    topic.send_event("u", 20, (2, 0, OMITTED))
    topic.send_event("u", 30, (1, 1, OMITTED))
    topic.create_table()
    assert "lacks its row" in wait_for_stop(cluster, "orders")
    assert cluster.run_sql("TABLE orders") == [(1, 0, "a")]
    cluster.run_sql("ALTER TABLE orders RESUME PARTITION 0 AT OFFSET 2")
    topic.assert_rows((1, 1, "a"))
    assert topic.list_error_kinds() == ["OMITTED_VALUES"]


def test_lasting_conflict_stops_the_table_until_the_source_resolves_it(cluster, kafka, create_topic):
    topic = Topic(kafka, create_topic(), cluster)
    topic.create_table("code")
    for row_id, code in ((1, 7), (2, 7), (3, 8)):
        topic.send_event("c", 10 * row_id, (row_id, code, "a"))
    assert "(code)=(7)" in wait_for_stop(cluster, "orders")
    topic.send_event("u", 40, (2, 9, OMITTED))
    topic.assert_rows((1, 7, "a"), (2, 9, "a"), (3, 8, "a"))
    topic.wait_until_running()


@pytest.mark.parametrize(("setting", "kept_rows"), [("delete", []), ("keep", [(2, 0, "b")])])
def test_snapshot_that_omits_a_row_stops_the_table(setting, kept_rows, cluster, kafka, create_topic):
    topic = Topic(kafka, create_topic(), cluster)
    topic.send_event("r", 10, (1, 0, "a"), snapshot="first")
    topic.send_event("r", 10, (2, 0, "b"), snapshot="last")
    topic.send_event("r", 20, (1, 0, "a"), snapshot="last")
    topic.create_table()
    assert "(id)=(2)" in wait_for_stop(cluster, "orders")
    cluster.run_sql(f"ALTER TABLE orders SET (missing_snapshot_rows = '{setting}')")
    topic.wait_until_running()
    topic.assert_rows((1, 0, "a"), *kept_rows)


def test_events_of_a_replaced_source_that_resemble_a_repeat_are_applied(cluster, kafka, create_topic):
    topic = Topic(kafka, create_topic(), cluster)
    topic.create_table()
    for row_id, lsn in ((1, 100), (2, 50), (3, 200)):
        topic.send_event("c", lsn, (row_id, 0, "a"))
    topic.assert_rows((1, 0, "a"), (2, 0, "a"), (3, 0, "a"))


def test_upgrade_within_a_transaction_that_shares_a_key(start_cluster, third_release, kafka, create_topic):
    cluster = start_cluster(workers=1, release=third_release)
    topic = Topic(kafka, create_topic(), cluster)
    topic.create_table(key="code")
    topic.send_event("c", 10, (1, 1, "displaced"))
    topic.send_event("c", 11, (2, 1, "shown"))
    topic.assert_rows((2, 1, "shown"))
    cluster.restart()
    assert "several rows share a key" in wait_for_stop(cluster, "orders")
    cluster.run_sql("ALTER TABLE orders RESUME")
    topic.send_event("c", 12, (3, 3, "later"))
    topic.assert_rows((2, 1, "shown"), (3, 3, "later"))


def test_identical_copied_rows_differ_from_a_repeat(cluster, kafka, create_topic):
    topic = Topic(kafka, create_topic(), cluster)
    topic.create_table()

    def send_keyless_event(operation, lsn, row_id, emission_millis):
        event = {"op": operation, "source": {"lsn": lsn, "txId": 1, "ts_ms": 1}, "ts_ms": emission_millis}
        event["before" if operation == "d" else "after"] = {"id": row_id, "code": 0, "body": ""}
        kafka.send_records(topic.name, [json.dumps(event)])
        topic.record_count += 1

    # Row 1 is copied twice, and the event of row 2 is repeated after a restart.
    for event in [("c", 10, 1, 1000), ("c", 10, 1, 1001), ("c", 11, 2, 1002), ("c", 11, 2, 9000)]:
        send_keyless_event(*event)
    for row_id in (1, 2):
        send_keyless_event("d", 20 + row_id, row_id, 9000 + row_id)
    topic.assert_rows((1, 0, ""))


@pytest.mark.open_bug("WRONG-804")
def test_part_of_a_source_transaction_is_not_shown(cluster, kafka, create_topic):
    topic = Topic(kafka, create_topic(), cluster)
    topic.create_table()
    # The transaction's second row is still in the connector.
    topic.send_event("c", 10, (1, 0, "first of two"))
    topic.assert_rows()


@pytest.mark.open_bug("WRONG-805")
def test_added_column_that_the_source_never_sends(cluster, kafka, create_topic):
    topic = Topic(kafka, create_topic(), cluster)
    topic.create_table()
    cluster.run_sql("ALTER TABLE orders ADD generated_total int")
    topic.send_event("c", 10, (1, 0, "a"))
    topic.assert_rows((1, 0, "a"))
    assert "generated_total" in wait_for_stop(cluster, "orders", timeout_seconds=5)
