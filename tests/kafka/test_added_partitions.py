"""An upsert table follows keys that move when partitions are added."""

import itertools
import json
import subprocess

import pytest

from clients_support import wait_for_stop
from debezium.pipeline import CompactingBroker
from harness import wait_until
from kafka.tables import create_table, wait_for_ids, wait_for_rows
from kafka.test_broker_faults import COMPACTED

STOP_QUERY = "SELECT last_error FROM termflow.kafka_readers WHERE state = 'STOPPED'"
DELETED_ID = 1234567890


def send_row(broker, topic, partition, **row):
    broker.send_records(topic, [(str(row["id"]), json.dumps(row))], partition)


@pytest.mark.parametrize("partition", [pytest.param(1, marks=pytest.mark.open_bug("LOSS-984")), 0])
def test_tombstone_expires_in_an_unread_partition(start_cluster, exit_stack, private_ports, partition):
    broker, cluster = exit_stack.enter_context(CompactingBroker(next(private_ports))), start_cluster(workers=1)
    broker.run_command("create", "trucks", 1, *COMPACTED, "delete.retention.ms=5000")
    create_table(cluster, broker, "trucks", "id bigint PRIMARY KEY", "readers = 1")
    send_row(broker, "trucks", 0, id=DELETED_ID)
    wait_for_ids(cluster, [DELETED_ID])

    cluster.kill_nodes("frontend-0")
    broker.run_command("grow", "trucks", 2)
    broker.send_records("trucks", [(str(DELETED_ID), None)], partition)
    filler_ids = itertools.count(1)

    def is_removed():
        send_row(broker, "trucks", partition, id=next(filler_ids))
        command = ["grep", "-rqF", "--include=*.log", str(DELETED_ID), f"{broker.directory}/data/trucks-{partition}"]
        return subprocess.run(command, check=False).returncode == 1

    if not wait_until(is_removed, 90, 0.2):
        raise RuntimeError("the broker does not remove the tombstone")
    send_row(broker, "trucks", partition, id=0)
    cluster.start_node("frontend-0")
    wait_until(lambda: cluster.run_sql(STOP_QUERY) or cluster.run_sql("SELECT 1 FROM t WHERE id = 0"), 60)
    assert cluster.run_sql(STOP_QUERY) or not cluster.run_sql(f"SELECT id FROM t WHERE id = {DELETED_ID}")


@pytest.mark.parametrize("initial_count", [pytest.param(2, marks=pytest.mark.open_bug("PROMISE-985")), 3])
def test_key_returns_to_a_lower_partition(cluster, kafka, create_topic, initial_count):
    """A key with the hash 8 is in partition 2 of 3, and in partition 0 of 4. The timestamps are Kafka's default."""
    topic = create_topic(initial_count)
    create_table(cluster, kafka, topic, "id int PRIMARY KEY, v int", "readers = 1")
    if initial_count < 3:
        kafka.run_command("grow", topic, 3)
    # The malformed record makes partition 2 lag.
    send_row(kafka, topic, 2, id=9, v="x")
    send_row(kafka, topic, 2, id=1, v=1)
    send_row(kafka, topic, 2, id=2, v=1)
    wait_for_stop(cluster, "t")
    kafka.run_command("grow", topic, 4)
    send_row(kafka, topic, 0, id=1, v=2)
    wait_for_rows(cluster, "TABLE t", [(1, 2)])

    cluster.run_sql("ALTER TABLE t RESUME PARTITION 2 AT OFFSET 1")
    wait_until(lambda: "UNKNOWN_ORDER" in str(cluster.run_sql(STOP_QUERY)) or len(cluster.run_sql("TABLE t")) == 2, 60)
    assert cluster.run_sql("SELECT * FROM t ORDER BY id") == [(1, 2), (2, 1)], cluster.run_sql(STOP_QUERY)
