"""A table skips records after an unclean election of a broker whose diverged log is longer (KAFKA-1, KAFKA-2).

Broker 2 leads in epoch 0, and is killed with 15 records that broker 3 lacks. Broker 3 takes over in epoch 1, and the
table reads 5 records from it. It is killed too, and broker 2 returns as the leader. The table must stop as TRUNCATED,
or have every record of the topic. With --control, broker 2 has only 3 such records, so its log ends before the table's
position.
"""

import json
import os
import signal
import sys
import time

from broker_group_support import SMALL_HEAPS, BrokerGroup
from clients_support import IS_CONTROL, exit_on_setup_failure
from harness import Cluster, wait_until

UNREPLICATED_IDS = range(100, 103 if IS_CONTROL else 115)

with (
    exit_on_setup_failure(),
    BrokerGroup(28630, 3, ["broker.session.timeout.ms=6000", "unclean.leader.election.enable=true"]) as brokers,
    Cluster("kafka_unclean_election", 28640, workers=1, heap_options=SMALL_HEAPS) as cluster,
):

    def send_ids(ids):
        brokers.run_command("close")
        brokers.send_records("events", [json.dumps({"id": row_id}) for row_id in ids])

    def read_ids(table):
        return [row_id for (row_id,) in cluster.run_sql(f"SELECT id FROM {table} ORDER BY id")]

    def list_stops():
        return cluster.run_sql(
            "SELECT stop_error FROM termflow.kafka_partitions WHERE table_name = 'events' AND stop_error IS NOT NULL"
        )

    brokers.create_topic("events", "2,3")
    send_ids(range(10))
    cluster.run_sql(f"CREATE TABLE events (id int) WITH ({brokers.format_options('events')}, readers = 1)")
    assert wait_until(lambda: len(read_ids("events")) == 10, 60)

    brokers.member_processes[3].send_signal(signal.SIGSTOP)
    time.sleep(1)  # Exceeds replica.fetch.wait.max.ms, so that no fetch of broker 3 is pending.
    segment_path = f"{brokers.directory}/data2/events-0/{0:020}.log"
    replicated_bytes = os.path.getsize(segment_path)
    brokers.tool.stdin.write(
        "".join(f"send\tevents\t0\t-\t{json.dumps({'id': row_id}).encode().hex()}\n" for row_id in UNREPLICATED_IDS)
    )
    brokers.tool.stdin.flush()
    assert wait_until(lambda: os.path.getsize(segment_path) > replicated_bytes, 2, 0.02)
    time.sleep(0.3)
    brokers.run_command("close")
    brokers.kill_member(2)
    brokers.member_processes[3].send_signal(signal.SIGCONT)
    send_ids(range(200, 205))
    assert wait_until(lambda: read_ids("events") == [*range(10), *range(200, 205)], 90), read_ids("events")

    brokers.kill_member(3)
    brokers.start_member(2)
    send_ids([300])
    assert wait_until(lambda: list_stops() or 300 in read_ids("events"), 90)
    cluster.run_sql(f"CREATE TABLE reference (id int) WITH ({brokers.format_options('events')}, readers = 1)")
    assert wait_until(lambda: 300 in read_ids("reference"), 60)
    topic_ids, table_ids, stops = read_ids("reference"), read_ids("events"), list_stops()
    errors = cluster.run_sql("SELECT kind, message FROM termflow.kafka_errors")
missing_ids = sorted(set(topic_ids) - set(table_ids))
print(f"expected: a stop, or every id of the topic: {topic_ids}")
print(f"actual: {table_ids}, which lacks {missing_ids}; stops: {stops}; errors: {errors}")
sys.exit(0 if stops or not missing_ids else 1)
