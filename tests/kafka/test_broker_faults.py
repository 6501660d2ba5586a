"""A table continues after a fault of its brokers only if it can have missed nothing."""

import contextlib
import json
import os
import shutil
import signal
import socket
import socketserver
import subprocess
import threading
import time
from pathlib import Path

import pytest

from clients_support import wait_for_offset, wait_for_stop
from debezium.pipeline import CompactingBroker
from harness import wait_until
from kafka.tables import create_table, format_ids, list_errors, wait_for_ids, wait_for_rows, wait_until_running

COMPACTED = ("cleanup.policy=compact", "segment.ms=1", "min.cleanable.dirty.ratio=0", "compression.type=uncompressed")
FETCH_API_KEY, LIST_OFFSETS_API_KEY = 1, 2


class ProxiedBroker(CompactingBroker):
    """Its clients connect through a proxy, which refuses the requests for a partition's leader while is_blocked."""

    def start_broker(self):
        self.is_blocked, self.blocked_fetch_event = False, threading.Event()
        broker = self

        class Handler(socketserver.StreamRequestHandler):
            def handle(self):
                with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", broker.port)) as upstream:
                    threading.Thread(target=self.copy_responses, args=[upstream], daemon=True).start()
                    while length := self.rfile.read(4):
                        request = self.rfile.read(int.from_bytes(length))
                        api_key = int.from_bytes(request[:2])
                        if broker.is_blocked and api_key in (FETCH_API_KEY, LIST_OFFSETS_API_KEY):
                            if api_key == FETCH_API_KEY:
                                broker.blocked_fetch_event.set()
                            break
                        upstream.sendall(length + request)
                    upstream.shutdown(socket.SHUT_RDWR)

            def copy_responses(self, upstream):
                with contextlib.suppress(OSError):
                    while data := upstream.recv(1 << 16):
                        self.request.sendall(data)

        proxy = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler)
        proxy.daemon_threads = True
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        with open(f"{self.directory}/server.properties", "a") as settings:
            settings.write(f"\nadvertised.listeners=PLAINTEXT://127.0.0.1:{proxy.server_address[1]}")
        super().start_broker()


def send_keyed_ids(broker, topic, ids):
    broker.send_records(topic, [(str(record_id), json.dumps({"id": record_id})) for record_id in ids])


def wait_until_removed(broker, topic, key):
    """Closes segments with records of id 0, until the cleaner has removed every record with key."""

    def is_removed():
        send_keyed_ids(broker, topic, [0])
        command = ["grep", "-rqF", "--include=*.log", key, f"{broker.directory}/data/{topic}-0"]
        return subprocess.run(command, check=False).returncode == 1

    assert wait_until(is_removed, 90, 0.2)


def restart_broker(broker, restored_directory=None):
    broker.kill_broker()
    broker.run_command("close")
    if restored_directory:
        shutil.rmtree(f"{broker.directory}/data")
        shutil.move(restored_directory, f"{broker.directory}/data")
    broker.start_broker()


def copy_broker_files(broker):
    broker.process.send_signal(signal.SIGSTOP)
    subprocess.run(["cp", "-a", "--sparse=always", "data", "copy"], cwd=broker.directory, check=True)
    broker.process.send_signal(signal.SIGCONT)
    return f"{broker.directory}/copy"


@pytest.mark.parametrize(("restart_count", "is_upgrade"), [(1, False), (2, False), (2, True)])
def test_restored_broker_stops_the_table(start_cluster, start_kafka, fourth_release, restart_count, is_upgrade):
    """After one restart, the restored broker has the leader epoch of the position. After two, it has a lower one."""
    broker, cluster = start_kafka(), start_cluster(workers=1, release=fourth_release if is_upgrade else None)
    broker.run_command("create", "events", 1)
    create_table(cluster, broker, "events", options="readers = 1")
    broker.send_records("events", format_ids(range(3)))
    copy_directory = copy_broker_files(broker)
    for _ in range(restart_count):
        restart_broker(broker)
    broker.send_records("events", format_ids(range(3, 6)))
    wait_for_ids(cluster, range(6))

    if is_upgrade:
        cluster.run_command("stop")
    else:
        cluster.kill_nodes("frontend-0")
    restart_broker(broker, copy_directory)
    broker.send_records("events", format_ids(range(6, 12)))
    if is_upgrade:
        cluster.restart()
    else:
        cluster.start_node("frontend-0")
    assert "(TRUNCATED): the broker lost its records from offset 3 on" in wait_for_stop(cluster, "t")
    cluster.run_sql("ALTER TABLE t RESUME")
    wait_for_ids(cluster, range(12))


def test_running_reader_notices_a_restored_broker(start_cluster, start_kafka):
    broker, cluster = start_kafka(), start_cluster(workers=1)
    broker.run_command("create", "events", 1)
    create_table(cluster, broker, "events", options="readers = 1, on_error = 'skip'")
    broker.send_records("events", format_ids(range(3)))
    copy_directory = copy_broker_files(broker)
    restart_broker(broker)
    broker.send_records("events", format_ids(range(3, 6)))
    wait_for_ids(cluster, range(6))

    ((frontend_pid,),) = cluster.run_sql("SELECT pid FROM termflow.nodes WHERE role = 'frontend'")
    os.kill(frontend_pid, signal.SIGSTOP)
    try:
        restart_broker(broker, copy_directory)
        broker.send_records("events", format_ids(range(6, 12)))
    finally:
        os.kill(frontend_pid, signal.SIGCONT)
    wait_for_ids(cluster, range(12))
    assert list_errors(cluster) == [("TRUNCATED", 3, 6)]


@pytest.mark.parametrize("retention_millis", [1, 3000])
def test_tombstone_expires_while_the_leader_is_unreachable(cluster, exit_stack, private_ports, retention_millis):
    """Metadata requests succeed meanwhile, as they do if another broker answers them."""
    broker = exit_stack.enter_context(ProxiedBroker(next(private_ports)))
    broker.run_command("create", "trucks", 1, *COMPACTED, f"delete.retention.ms={retention_millis}")
    create_table(cluster, broker, "trucks", "id bigint PRIMARY KEY", "readers = 1")
    send_keyed_ids(broker, "trucks", [1234567890])
    wait_for_ids(cluster, [1234567890])

    broker.is_blocked = True
    # A fetch that the broker has already received would return the tombstone.
    assert broker.blocked_fetch_event.wait(60)
    broker.send_records("trucks", [("1234567890", None)])
    wait_until_removed(broker, "trucks", "1234567890")
    if retention_millis > 1:
        wait_for_rows(cluster, "SELECT state FROM termflow.kafka_readers", [("FAILING",)])
    broker.is_blocked = False
    assert "delete.retention.ms" in wait_for_stop(cluster, "t")


def test_table_without_a_key_stops_at_each_gap_but_not_at_transactions(cluster, exit_stack, private_ports):
    broker = exit_stack.enter_context(CompactingBroker(next(private_ports)))
    broker.run_command("create", "events", 1, *COMPACTED)
    values = [json.dumps({"id": offset, "note": "superseded" * (offset in (1, 3))}) for offset in range(5)]
    broker.send_records("events", list(zip("abcbb", values, strict=True)))
    wait_until_removed(broker, "events", "superseded")
    # The gaps outlast the policy that made them.
    broker.run_command("configure", "events", "cleanup.policy", "delete")
    create_table(cluster, broker, "events")
    assert "at offset 1 (GAP)" in wait_for_stop(cluster, "t")
    cluster.run_sql("ALTER TABLE t RESUME PARTITION 0 AT OFFSET 2")
    wait_for_ids(cluster, [0, 2])
    assert "at offset 3 (GAP)" in wait_for_stop(cluster, "t")

    broker.run_command("create", "transactions", 1, "cleanup.policy=compact")
    broker.run_command("close")
    broker.run_command("transactional", "producer")
    for record_id, outcome in enumerate(["commit", "abort", "commit"]):
        broker.run_command("begin")
        send_keyed_ids(broker, "transactions", [record_id])
        broker.run_command(outcome)
    create_table(cluster, broker, "transactions", name="committed")
    wait_for_offset(cluster, "committed", 6)
    wait_for_ids(cluster, [0, 2], "committed")


def test_return_from_a_mirror_repeats_no_record(start_cluster, kafka, create_topic, start_kafka, tmp_path):
    cluster = start_cluster(workers=1, environment={"TERMFLOW_KAFKA_DIRECTORY": str(tmp_path)})
    topic, mirror = create_topic(), start_kafka()
    mirror.run_command("create", topic, 1)
    connection_file = tmp_path / "brokers.properties"
    connection_file.write_text(f"bootstrap.servers={kafka.address}")
    options = f"connector = 'kafka', connection = 'brokers', topic = '{topic}', format = 'json', readers = 1"
    cluster.run_sql(f"CREATE TABLE t (id int) WITH ({options})")
    for offset, broker in enumerate([kafka, mirror, kafka, mirror]):
        if offset > 0:
            connection_file.write_text(f"bootstrap.servers={broker.address}")
            cluster.run_sql("ALTER TABLE t RESUME")
            assert "TOPIC_REPLACED" in wait_for_stop(cluster, "t")
            cluster.run_sql(f"ALTER TABLE t RESUME PARTITION 0 AT OFFSET {offset}")
        for target in (kafka, mirror):
            target.send_records(topic, format_ids([offset]))
        wait_for_ids(cluster, range(offset + 1))
    wait_until_running(cluster)


def test_views_show_an_outage_and_a_stop_with_their_staleness(cluster, connection, start_kafka):
    broker = start_kafka()
    broker.run_command("create", "events", 1)
    create_table(cluster, broker, "events")
    cluster.run_sql("CREATE MATERIALIZED VIEW total AS SELECT sum(id) FROM t")
    cluster.run_sql("CREATE MATERIALIZED VIEW dependent AS TABLE total")
    broker.send_records("events", format_ids([1]))
    wait_for_rows(cluster, "TABLE dependent", [(1,)])

    def assert_views_are_stale(cause):
        wait_for_rows(cluster, f"SELECT count(*) FROM termflow.views WHERE last_error LIKE '%{cause}%'", [(2,)])
        start_time = time.monotonic()
        wait_for_rows(cluster, "SELECT min(staleness_ms) > 4000 FROM termflow.views", [(True,)])
        elapsed_millis = (time.monotonic() - start_time) * 1000
        assert cluster.run_sql("SELECT min(staleness_ms) FROM termflow.views")[0][0] >= elapsed_millis

    broker.kill_broker()
    assert_views_are_stale("cannot read its topic")
    warnings = []
    connection.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
    connection.execute("TABLE dependent")
    assert "cannot read its topic" in warnings[0]
    assert "cannot read Kafka topic" in cluster.try_sql("ALTER TABLE t RESUME")
    restart_broker(broker)
    wait_for_rows(cluster, "SELECT DISTINCT last_error, staleness_ms < 4000 FROM termflow.views", [(None, True)])
    broker.send_records("events", format_ids(["x"]))
    assert_views_are_stale("MALFORMED")


def test_corrupt_batch_stops_only_its_partition(cluster, kafka, create_topic):
    topic = create_topic(2)
    segment = Path(kafka.directory, "data", f"{topic}-0", f"{0:020}.log")
    for record_id in (1, 2):
        kafka.send_records(topic, format_ids([record_id]), 0)
    with segment.open("r+b") as file:
        file.seek(-1, os.SEEK_END)
        file.write(b"x")
    kafka.send_records(topic, format_ids([3]), 0)
    create_table(cluster, kafka, topic, options="readers = 1")
    assert "wrong checksum" in wait_for_stop(cluster, "t")
    kafka.send_records(topic, format_ids([4]), 1)
    wait_for_ids(cluster, [1, 4])
    cluster.run_sql("ALTER TABLE t RESUME PARTITION 0 AT OFFSET 2")
    wait_for_ids(cluster, [1, 3, 4])
