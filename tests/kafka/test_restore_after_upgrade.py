"""After finalize-upgrade, a table notices a restored broker at a position that the previous release stored."""

import subprocess

import pytest

from harness import wait_until
from kafka.tables import TIMEOUT_SECONDS, create_table, format_ids, wait_for_ids, wait_until_running
from kafka.test_broker_faults import copy_broker_files, restart_broker
from kafka.test_restored_positions import assert_complete_or_reported


@pytest.mark.parametrize("is_idle", [pytest.param(True, marks=pytest.mark.open_bug("LOSS-989")), False])
def test_restored_broker_after_finalization(start_cluster, start_kafka, fourth_release, is_idle):
    """With is_idle, the partition gets no record between the upgrade and the broker's restore."""
    broker, cluster = start_kafka(), start_cluster(workers=1, release=fourth_release)
    broker.run_command("create", "events", 1)
    create_table(cluster, broker, "events", options="readers = 1")
    broker.send_records("events", format_ids(range(3)))
    copy_directory = copy_broker_files(broker)
    restart_broker(broker)
    broker.send_records("events", format_ids([3, 4, 5] if is_idle else [3, 4]))
    wait_for_ids(cluster, range(6 if is_idle else 5))
    cluster.restart()
    command = ["bin/termflow", "finalize-upgrade", "--frontend", f"127.0.0.1:{cluster.port}"]
    if not wait_until(lambda: subprocess.run(command, check=False).returncode == 0, TIMEOUT_SECONDS):
        raise RuntimeError("finalize-upgrade fails")
    wait_until_running(cluster)
    if not is_idle:
        broker.send_records("events", format_ids([5]))
        wait_for_ids(cluster, range(6))

    cluster.kill_nodes("frontend-0")
    restart_broker(broker, copy_directory)
    broker.send_records("events", format_ids(range(6, 12)))
    cluster.start_node("frontend-0")
    assert_complete_or_reported(cluster, list(range(12)))
