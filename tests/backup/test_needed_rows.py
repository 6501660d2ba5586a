"""A backup that succeeds contains every row that its views have yet to read."""

import contextlib
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from backup.freight import TIMEOUT_SECONDS, run_command, wait_for_removal
from harness import wait_until

OUTAGE_SECONDS = 26  # It exceeds the 15 s for which the coordinator keeps a lease without renewal.


@contextlib.contextmanager
def run_backup(port: int, directory: Path) -> Iterator[subprocess.Popen[str]]:
    """Runs the command during the block, and then expects its success."""
    command = ["bin/termflow", "backup", str(directory), "--frontend", f"127.0.0.1:{port}"]
    with subprocess.Popen(command, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as process:
        try:
            yield process
            output = process.communicate(timeout=300)[0]
        finally:
            process.kill()
    assert process.returncode == 0, output


def test_partition_that_is_newer_than_the_saved_epoch(cluster, connection, tmp_path):
    # The backup reads this table first, and it exceeds the buffers of the connection.
    connection.execute("CREATE TABLE archive (note text)")
    for _ in range(8):
        connection.execute("INSERT INTO archive SELECT repeat(md5(n::text), 32) FROM generate_series(1, 8000) n")
    connection.execute("CREATE TABLE pings (step int, truck int) WITH (partitions = 1, retention = '1 millisecond')")
    connection.execute("CREATE TABLE markers (step int) WITH (retention = '1 millisecond')")
    connection.execute("""CREATE MATERIALIZED VIEW per_truck WITH (state_limit = '1MB')
                          AS SELECT truck, count(*) FROM pings GROUP BY truck""")
    insert = "INSERT INTO pings SELECT 1, generate_series(1, 50000)"
    connection.execute(insert)
    assert wait_until(lambda: cluster.run_sql("SELECT state FROM termflow.views") == [("SUSPENDED",)], TIMEOUT_SECONDS)
    connection.execute("ALTER TABLE pings SET (partitions = 4)")
    for _ in range(4):
        connection.execute(insert)

    def resume_view():
        connection.execute("ALTER MATERIALIZED VIEW per_truck RESET (state_limit)")
        assert wait_until(lambda: cluster.run_sql("SELECT sum(count) FROM per_truck") == [(250000,)], TIMEOUT_SECONDS)

    with run_backup(cluster.port, tmp_path / "backup") as process:
        assert wait_until((tmp_path / "backup").exists, TIMEOUT_SECONDS, 0.002)
        process.send_signal(signal.SIGSTOP)
        resume_view()
        for step in (1, 2):  # The second round of retention follows the view's commit.
            connection.execute(f"INSERT INTO markers VALUES ({step})")
            wait_for_removal(connection, step, "markers")
        process.send_signal(signal.SIGCONT)

    cluster.drop_all_objects()
    run_command(cluster.port, "restore", tmp_path / "backup")
    resume_view()


@pytest.mark.memory(8)
def test_snapshot_that_outlasts_the_first_lease(start_cluster, cluster, connection, tmp_path):
    source = start_cluster(workers=1, log_servers=6)
    source.run_sql("CREATE TABLE pings (step int) WITH (partitions = 1, retention = '1 millisecond')")
    source.run_sql("CREATE TABLE notes (step int) WITH (partitions = 1)")
    source.run_sql("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM pings")
    source.run_sql("INSERT INTO notes VALUES (1)")
    insert = "INSERT INTO pings SELECT generate_series(1, 10000)"
    ((table_id,),) = source.run_sql("SELECT oid - 16384 FROM termflow.relations WHERE relation_name = 'pings'")
    groups = dict(source.run_sql("SELECT node_id, log_group FROM termflow.nodes WHERE role = 'log'"))

    def list_servers_of_pings():
        source.run_sql(insert)
        return [node for node in groups if Path(source.get_node_directory(node), f"partitions/{table_id}-0").exists()]

    active_group = groups[wait_until(list_servers_of_pings, TIMEOUT_SECONDS)[0]]
    paused_ids = [node for node in groups if groups[node] != active_group]
    for node_id in paused_ids:
        source.signal_node(node_id, signal.SIGSTOP)
    with run_backup(source.port, tmp_path):
        deadline = time.monotonic() + OUTAGE_SECONDS
        while time.monotonic() < deadline:
            source.try_sql(insert, 5)
            time.sleep(0.2)
        for node_id in paused_ids:
            source.signal_node(node_id, signal.SIGCONT)

    run_command(cluster.port, "restore", tmp_path)
    (count,) = connection.execute("TABLE total").fetchone()
    connection.execute("INSERT INTO pings VALUES (2); FLUSH")
    assert connection.execute("TABLE total").fetchall() == [(count + 1,)]
