"""Sinks whose target, disk, memory or cluster does not suffice."""

import contextlib
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from clients_support import KafkaBroker
from harness import wait_until
from sinks.topics import (
    Sink,
    TopicReader,
    create_name,
    create_sink,
    create_upsert,
    create_view,
    run_epochs,
)
from support.servers import LocalCluster

StartCluster = Callable[..., LocalCluster]
DEAD_TARGET = "connector = 'kafka', bootstrap_servers = '127.0.0.1:25099', topic = 't', envelope = 'append'"


def test_outage_omits_no_short_lived_row(
    start_cluster: StartCluster, start_kafka: Callable[[], KafkaBroker], kafka: KafkaBroker, reader: TopicReader
) -> None:
    cluster, broker = start_cluster(), start_kafka()
    create_view(cluster)
    with contextlib.closing(TopicReader(broker)) as own_reader:
        sink = create_sink(cluster, broker, own_reader, "key = 'id'")
        other = create_sink(cluster, kafka, reader, "key = 'id'")
        sink.wait_for_delivery()
        broker.kill_broker()
        sink.wait_for_status("state = 'FAILING'")
        for row_id in range(10):
            run_epochs(cluster, f"INSERT INTO t VALUES ({row_id}, 1)", "DELETE FROM t")
        expected = [create_upsert(row_id, amount) for row_id in range(10) for amount in (1, None)]
        other.check_pairs(expected)
        cluster.restart()
        sink.wait_for_status("state = 'FAILING' AND backlog_bytes > 0 AND lag_ms > 0")
        broker.start_broker()
        sink.check_pairs(expected)
        assert sink.get_status("backlog_bytes, last_error") == (0, None)


def create_large_view(cluster: LocalCluster, row_count: int) -> None:
    cluster.run_sql("CREATE TABLE t (id int); CREATE TABLE factors (id int PRIMARY KEY, factor int)")
    cluster.run_sql("INSERT INTO factors VALUES (1, 1)")
    for start in range(0, row_count, 100_000):
        cluster.run_sql(f"INSERT INTO t SELECT generate_series({start}, {start + 99_999})")
    cluster.run_sql("CREATE MATERIALIZED VIEW v AS SELECT t.id, max(factor) AS amount FROM t, factors GROUP BY 1", 120)


@pytest.mark.memory(6)
def test_snapshot_exceeds_the_transaction_timeout(
    start_cluster: StartCluster, start_kafka: Callable[[], KafkaBroker]
) -> None:
    row_count = 1_000_000
    cluster, broker = start_cluster(frontends=2, heap_options={"FRONTEND": "-Xmx300m"}), start_kafka()
    broker.kill_broker()
    with Path(broker.directory, "server.properties").open("a") as settings:
        settings.write(
            "\ntransaction.max.timeout.ms=1500\ntransaction.abort.timed.out.transaction.cleanup.interval.ms=100"
        )
    broker.start_broker()
    create_large_view(cluster, row_count)
    with contextlib.closing(TopicReader(broker)) as reader:
        sink = create_sink(cluster, broker, reader, "key = 'id'")
        sink.wait_for_status("state = 'RUNNING' AND backlog_bytes > 0")
        (owner,) = sink.get_status("node_id")
        sink.frontend_index = 1 - int(owner[-1])
        cluster.kill_nodes(owner)
        records = sink.read_records(lambda records: len(records) >= row_count)
        assert sorted(record.parse_key()["id"] for record in records) == list(range(row_count))
        assert records[-1].offset > row_count + 2, "the snapshot needs several transactions"


@pytest.mark.memory(6)
def test_epoch_exceeds_the_memory(start_cluster: StartCluster, kafka: KafkaBroker, reader: TopicReader) -> None:
    row_count = 600_000
    cluster = start_cluster(heap_options={"FRONTEND": "-Xmx200m"})
    create_large_view(cluster, row_count)
    sink = create_sink(cluster, kafka, reader, "key = 'id', snapshot = false")
    sink.run_sql("UPDATE factors SET factor = 2")
    records = sink.read_records(lambda records: len(records) >= row_count)
    assert sorted(tuple(record.parse_value().values()) for record in records) == [(key, 2) for key in range(row_count)]
    assert records[-1].offset - records[0].offset == row_count - 1


@pytest.mark.cpu_load(4)
def test_many_sinks_share_a_small_frontend(
    start_cluster: StartCluster, kafka: KafkaBroker, reader: TopicReader
) -> None:
    cluster = start_cluster(heap_options={"FRONTEND": "-Xmx256m"})
    cluster.run_sql("CREATE TABLE t (id int, note text); CREATE MATERIALIZED VIEW v AS TABLE t")
    sinks = [create_sink(cluster, kafka, reader, "envelope = 'append', key = 'id', partitions = 6") for _ in range(30)]
    for start in range(0, 80_000, 20_000):
        cluster.run_sql(
            f"INSERT INTO t SELECT i, repeat(md5(i::text), 6) FROM generate_series({start}, {start + 19_999}) i"
        )
    for sink in sinks:
        sink.wait_for_delivery()
    for _ in range(3):
        run_epochs(cluster, "INSERT INTO t VALUES (0, repeat(md5(now()::text), 100000))")
    for sink in sinks:
        sink.wait_for_delivery()
    assert len(sinks[-1].read_records(lambda records: len(records) >= 80_003)) == 80_003


@pytest.mark.disk_heavy(gigabytes=1)
def test_backlog_yields_to_tables_on_a_short_disk(start_cluster: StartCluster, reader: TopicReader) -> None:
    cluster = start_cluster(arguments=["--disk", "log=1GB"])
    create_view(cluster, "SELECT id, repeat(md5(id || '-' || amount), 1000) AS note FROM t")
    cluster.run_sql("INSERT INTO t SELECT generate_series(1, 1000), 0")
    sink = Sink(cluster, create_name(), reader)
    cluster.run_sql(f"CREATE SINK {sink.name} FROM v WITH ({DEAD_TARGET})")
    sink.wait_for_status("state = 'FAILING'")
    for _ in range(25):
        run_epochs(cluster, "UPDATE t SET amount = amount + 1")
    assert "disk ran short" in sink.wait_for_stop()
    assert str(cluster.try_sql(f"ALTER SINK {sink.name} RESUME")).startswith("ERROR 55000")


def test_duplicate_key_is_resumed_after_a_restart_and_a_replacement(
    start_cluster: StartCluster, kafka: KafkaBroker, reader: TopicReader
) -> None:
    cluster = start_cluster()
    create_view(cluster, "SELECT id % 10 AS id, amount FROM t")
    sink = create_sink(cluster, kafka, reader, "key = 'id'")
    run_epochs(cluster, "INSERT INTO t VALUES (1, 10), (2, 20)", "INSERT INTO t VALUES (11, 11)")
    sink.wait_for_stop()
    run_epochs(cluster, "DELETE FROM t WHERE id = 2")
    sink.wait_for_status("lag_ms > 4000")
    cluster.restart()
    replacement = "CREATE OR REPLACE MATERIALIZED VIEW v WITH (rebuild) AS TABLE t"
    run_epochs(cluster, replacement, f"ALTER SINK {sink.name} RESUME")
    pairs = [
        (record.parse_key(), record.parse_value()) for record in sink.read_records(lambda records: len(records) > 3)
    ]
    assert pairs[2:] == [create_upsert(2, None), create_upsert(11, 11)]


def test_restored_sink_is_stopped(
    start_cluster: StartCluster, cluster: LocalCluster, kafka: KafkaBroker, reader: TopicReader, tmp_path: Path
) -> None:
    create_view(cluster)
    run_epochs(cluster, "INSERT INTO t VALUES (1, 10)")
    sink = create_sink(cluster, kafka, reader, "key = 'id'")
    target = start_cluster()
    for command, port in (("backup", cluster.port), ("restore", target.port)):
        subprocess.run(["bin/termflow", command, tmp_path / "backup", "--frontend", f"127.0.0.1:{port}"], check=True)
    assert "restored from a backup" in Sink(target, sink.name, reader).wait_for_stop()
    run_epochs(target, "INSERT INTO t VALUES (2, 20)", f"DROP SINK {sink.name}")
    run_epochs(cluster, "INSERT INTO t VALUES (3, 30)")
    sink.check_pairs([create_upsert(1, 10), create_upsert(3, 30)])


def test_older_copy_of_the_cluster_stops_its_sink(
    start_cluster: StartCluster, kafka: KafkaBroker, reader: TopicReader, tmp_path: Path
) -> None:
    cluster = start_cluster()
    create_view(cluster)
    sink = create_sink(cluster, kafka, reader, "key = 'id'")
    sink.wait_for_delivery()
    cluster.run_command("stop")
    nodes = Path(cluster.directory, "nodes")
    subprocess.run(["cp", "-a", nodes, tmp_path / "nodes"], check=True)
    cluster.restart()
    run_epochs(cluster, "INSERT INTO t VALUES (1, 10)")
    sink.wait_for_delivery()
    cluster.run_command("stop")
    shutil.rmtree(nodes)
    (tmp_path / "nodes").rename(nodes)
    cluster.restart()
    run_epochs(cluster, "INSERT INTO t VALUES (2, 20)", "INSERT INTO t VALUES (3, 30)")
    assert "older copy" in sink.wait_for_stop()
    assert reader.read_pairs(sink.name) == [create_upsert(1, 10)]


@pytest.mark.disk_heavy(gigabytes=1)
def test_retained_changes_yield_to_tables_on_a_short_disk(start_cluster: StartCluster) -> None:
    cluster = start_cluster(arguments=["--disk", "log=1GB"])
    create_view(cluster, "SELECT id, repeat(md5(id || '-' || amount), 1000) AS note FROM t")
    cluster.run_sql("CREATE TABLE other (note text); INSERT INTO t SELECT generate_series(1, 1000), 0")
    cluster.run_sql("ALTER MATERIALIZED VIEW v SET (retain_changes = '1 day')")
    sizes = [0]

    def has_log_shrunk() -> bool:
        usage = subprocess.run(["du", "-sm", f"{cluster.directory}/nodes/log-0"], capture_output=True, text=True)
        sizes.append(int(usage.stdout.split()[0]))
        return max(sizes) > 350 and max(sizes) - sizes[-1] > 250

    for _ in range(20):
        cluster.try_sql("UPDATE t SET amount = amount + 1", 60)
        cluster.run_sql("FLUSH", 120)
        if has_log_shrunk():
            break
    else:
        assert wait_until(has_log_shrunk, 120, 0.2), max(sizes)
    statement = "INSERT INTO other SELECT md5(n::text) FROM generate_series(1, 20000) AS n"
    assert wait_until(lambda: not str(cluster.try_sql(statement, 60)).startswith("ERROR 53100"), 60)
    assert cluster.run_sql("SELECT count(*) FROM other") == [(20000,)]
