"""The records of an upsert key that is in several partitions are ordered by their timestamps."""

import json
import subprocess
import time

import pytest

from clients_support import wait_for_stop
from kafka.tables import create_table, list_errors, wait_for_rows

COLUMNS = "id int PRIMARY KEY, v text"
START_MILLIS = int(time.time() * 1000)


def send_rows(kafka, topic, partition, elapsed_millis, rows):
    """A value of None in rows makes a tombstone."""
    records = [(str(key), value and json.dumps({"id": key, "v": value})) for key, value in rows.items()]
    kafka.run_command("timestamp", START_MILLIS + elapsed_millis)
    try:
        kafka.send_records(topic, records, partition)
    finally:
        kafka.run_command("timestamp", "-")


def test_older_records_change_nothing_after_a_restore(cluster, kafka, create_topic, tmp_path):
    topic = create_topic(2)
    send_rows(kafka, topic, 1, 20, {1: "new", 2: None, 3: "new", 4: "new"})
    create_table(cluster, kafka, topic, COLUMNS)
    wait_for_rows(cluster, "SELECT count(*) FROM t", [(3,)])
    address = f"127.0.0.1:{cluster.port}"
    subprocess.run(["bin/termflow", "backup", "--frontend", address, tmp_path / "backup"], check=True)
    cluster.drop_all_objects()
    subprocess.run(["bin/termflow", "restore", "--frontend", address, tmp_path / "backup"], check=True)

    send_rows(kafka, topic, 0, 10, {1: "old", 2: "old", 3: None})
    send_rows(kafka, topic, 0, 30, {4: "newest"})
    wait_for_rows(cluster, "TABLE t ORDER BY id", [(1, "new"), (3, "new"), (4, "newest")])


@pytest.mark.parametrize("on_error", ["stop", "skip"])
def test_equal_timestamps_are_not_guessed(cluster, kafka, create_topic, on_error):
    topic = create_topic(2)
    send_rows(kafka, topic, 1, 10, {1: "same", 2: "first"})
    create_table(cluster, kafka, topic, COLUMNS, f"on_error = '{on_error}'")
    wait_for_rows(cluster, "SELECT count(*) FROM t", [(2,)])
    send_rows(kafka, topic, 0, 10, {1: "same", 3: "before", 2: "second", 4: "after"})
    if on_error == "stop":
        assert "offset 2 (UNKNOWN_ORDER)" in wait_for_stop(cluster, "t")
        assert cluster.run_sql("SELECT id FROM t ORDER BY id") == [(1,), (2,), (3,)]
        cluster.run_sql("ALTER TABLE t RESUME PARTITION 0 AT OFFSET 3")
    wait_for_rows(cluster, "TABLE t ORDER BY id", [(1, "same"), (2, "first"), (3, "before"), (4, "after")])
    assert list_errors(cluster) == [("UNKNOWN_ORDER", 2, 3)]


def test_earlier_timestamp_in_an_added_partition_stops_the_table(cluster, kafka, create_topic):
    topic = create_topic()
    send_rows(kafka, topic, 0, 20, {1: "first", 2: "first"})
    create_table(cluster, kafka, topic, COLUMNS)
    wait_for_rows(cluster, "SELECT count(*) FROM t", [(2,)])
    kafka.run_command("grow", topic, 2)
    send_rows(kafka, topic, 1, 30, {1: "second"})
    send_rows(kafka, topic, 1, 10, {2: "second"})
    assert "offset 1 (UNKNOWN_ORDER)" in wait_for_stop(cluster, "t")
    assert cluster.run_sql("TABLE t ORDER BY id") == [(1, "second"), (2, "first")]


@pytest.mark.open_bug("WRONG-803")
def test_earlier_timestamp_in_a_topic_that_has_grown(cluster, kafka, create_topic):
    topic = create_topic()
    send_rows(kafka, topic, 0, 20, {1: "first"})
    kafka.run_command("grow", topic, 2)
    send_rows(kafka, topic, 1, 10, {1: "second"})
    create_table(cluster, kafka, topic, COLUMNS)
    wait_for_rows(cluster, "SELECT sum(next_offset) + count(stop_error) FROM termflow.kafka_partitions", [(2,)])
    is_stopped = cluster.run_sql("SELECT 1 FROM termflow.kafka_readers WHERE state = 'STOPPED'")
    assert is_stopped or cluster.run_sql("TABLE t") == [(1, "second")]
