"""A table notices a restored broker also where its position is not directly after its last record."""

import os
import signal

import pytest

from clients_support import wait_for_offset, wait_for_stop
from harness import wait_until
from kafka.tables import create_table, format_ids, list_errors
from kafka.test_broker_faults import copy_broker_files, restart_broker

STOP_QUERY = "SELECT last_error FROM termflow.kafka_readers WHERE state = 'STOPPED'"


def list_ids(cluster):
    return [record_id for (record_id,) in cluster.run_sql("SELECT id FROM t ORDER BY id")]


def assert_complete_or_reported(cluster, expected):
    """Waits for the last id of expected, or for a TRUNCATED stop."""

    def is_truncated():
        return "TRUNCATED" in str(cluster.run_sql(STOP_QUERY) + list_errors(cluster))

    if not wait_until(lambda: is_truncated() or expected[-1] in list_ids(cluster), 60):
        raise RuntimeError(f"the table does not advance: {cluster.run_sql('TABLE termflow.kafka_readers')}")
    assert is_truncated() or list_ids(cluster) == expected, cluster.run_sql("TABLE termflow.kafka_readers")


@pytest.mark.parametrize("is_open", [pytest.param(True, marks=pytest.mark.open_bug("LOSS-980")), False])
def test_transaction_at_lost_aborted_offsets(start_cluster, start_kafka, is_open):
    """With is_open, the restored broker's transaction commits only after the reader has checked its position."""
    broker, cluster = start_kafka(), start_cluster(workers=1)
    broker.run_command("create", "events", 1)
    create_table(cluster, broker, "events", options="readers = 1")
    broker.run_command("transactional", "producer")
    broker.run_command("begin")
    broker.send_records("events", format_ids(range(3)))
    broker.run_command("commit")
    wait_for_offset(cluster, "t", 4)
    copy_directory = copy_broker_files(broker)
    restart_broker(broker)
    broker.run_command("transactional", "producer")
    broker.run_command("begin")
    broker.send_records("events", format_ids(range(100, 104)))
    broker.run_command("abort")
    wait_for_offset(cluster, "t", 9)

    cluster.kill_nodes("frontend-0")
    restart_broker(broker, copy_directory)
    broker.run_command("transactional", "producer")
    broker.run_command("begin")
    broker.send_records("events", format_ids(range(3, 12)))
    if not is_open:
        broker.run_command("commit")
    cluster.start_node("frontend-0")
    if is_open:
        # The reader reports an end offset once it has fetched from the broker.
        query = "SELECT 1 FROM termflow.kafka_partitions WHERE end_offset IS NOT NULL"
        wait_until(lambda: cluster.run_sql(query) or cluster.run_sql(STOP_QUERY), 30)
        wait_until(lambda: cluster.run_sql("SELECT 1 FROM termflow.kafka_readers WHERE last_error IS NOT NULL"), 3)
        broker.run_command("commit")
    assert_complete_or_reported(cluster, list(range(12)))


@pytest.mark.parametrize(
    "has_offset", [pytest.param(True, marks=pytest.mark.open_bug("LOSS-981", is_intermittent=True)), False]
)
def test_broker_is_restored_while_the_partition_is_stopped(start_cluster, start_kafka, has_offset):
    """With has_offset, the test skips one record as the stop proposes, before the reader reconnects."""
    broker, cluster = start_kafka(), start_cluster(workers=1)
    broker.run_command("create", "events", 1)
    create_table(cluster, broker, "events", options="readers = 1")
    broker.send_records("events", format_ids(range(3)))
    copy_directory = copy_broker_files(broker)
    restart_broker(broker)
    broker.send_records("events", format_ids([3, 4, 5, "x"]))
    assert "AT OFFSET 7 skips the record" in wait_for_stop(cluster, "t")

    ((frontend_pid,),) = cluster.run_sql("SELECT pid FROM termflow.nodes WHERE role = 'frontend'")
    os.kill(frontend_pid, signal.SIGSTOP)
    try:
        restart_broker(broker, copy_directory)
        broker.send_records("events", format_ids([6, 7, 8, "x", 9, 10]))
    finally:
        os.kill(frontend_pid, signal.SIGCONT)
    if "TRUNCATED" not in wait_for_stop(cluster, "t"):
        cluster.run_sql("ALTER TABLE t RESUME" + " PARTITION 0 AT OFFSET 7" * has_offset)
    assert_complete_or_reported(cluster, list(range(11)))
