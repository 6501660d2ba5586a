"""Follows docs/upgrades.md on a replicated cluster under load, and on a local cluster."""

import contextlib
import signal
import statistics
import subprocess
import time
from pathlib import Path

import psycopg
import pytest

from harness import wait_until
from upgrades.next_build import NEW_COMPONENT_MESSAGE, NEW_PLAN_NODE, read_latest_version
from upgrades.workload import VIEWS, Workload, compute_expected_rows

MAX_EXTRA_DELAY_SECONDS = 2
TIMEOUT_SECONDS = 120
CREATE_WINDOW_VIEW = "CREATE MATERIALIZED VIEW running_sums AS SELECT k, sum(k) OVER (ORDER BY k) AS total FROM regions"
CURRENT_BUILD = Path.cwd()


def start_node(cluster, node_id, build):
    with contextlib.chdir(build):
        cluster.start_node(node_id)


def restart_node(cluster, node_id, build):
    is_worker = node_id.startswith("worker")
    if is_worker:
        cluster.retry_sql(f"CALL termflow.drain('{node_id}')", TIMEOUT_SECONDS)
    cluster.kill_nodes(node_id, signal_number=signal.SIGTERM)
    start_node(cluster, node_id, build)
    assert cluster.wait_until_alive(TIMEOUT_SECONDS), f"{node_id} did not return: {cluster.list_exited_nodes()}"
    if is_worker:
        cluster.retry_sql(f"CALL termflow.undrain('{node_id}')")


def run_command(cluster, build, *arguments):
    command = [build / "bin/termflow", *arguments, "--frontend", f"127.0.0.1:{cluster.sql_port}"]
    return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)


def read_log(cluster, *node_ids):
    return "".join(Path(cluster.directory, f"logs/{node_id}.log").read_text() for node_id in node_ids)


def read_position_format(cluster):
    """A log server rewrites this file every 2 s. Its first byte is the format's version."""
    return Path(cluster.get_node_directory("log-1"), "coordinator-position").read_bytes()[0]


def get_latest_versions(cluster):
    return dict(cluster.retry_sql("SELECT node_id, max_feature_version FROM termflow.nodes"))


def get_active_version(cluster):
    return cluster.retry_sql("SELECT feature_version FROM termflow.cluster")[0][0]


def wait_for_writes(workload, write_count):
    target_count = len(workload.write_start_times) + write_count
    assert wait_until(lambda: workload.failures or workload.has_visible_writes(target_count), TIMEOUT_SECONDS)
    assert not workload.failures


def check_start_is_refused(cluster, node_id, expected_message):
    previous_length = len(read_log(cluster, node_id))
    start_node(cluster, node_id, CURRENT_BUILD)
    assert cluster.nodes[node_id].process.wait(TIMEOUT_SECONDS) == 1
    assert expected_message in read_log(cluster, node_id)[previous_length:]


@pytest.mark.timing
@pytest.mark.memory(8)
def test_rolling_upgrade(start_network_cluster, next_build, tmp_path):
    old_version = read_latest_version()
    new_version = old_version + 1
    cluster = start_network_cluster(worker_count=3, java_options="-XX:TieredStopAtLevel=1")
    all_ids = cluster.list_nodes()
    first_host_ids = cluster.list_nodes(host="host-0")

    with Workload(cluster) as workload:
        wait_for_writes(workload, 50)
        baseline_start_time = time.monotonic()
        wait_for_writes(workload, 50)
        baseline_seconds = statistics.median(workload.list_delays(baseline_start_time))
        old_position_format = read_position_format(cluster)

        # The new build sends and writes only what the old one can read.
        for node_id in all_ids:
            restart_node(cluster, node_id, next_build)
        assert get_latest_versions(cluster) == dict.fromkeys(all_ids, new_version)
        assert get_active_version(cluster) == old_version
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match=f"{NEW_PLAN_NODE} needs feature version"):
            cluster.run_sql(CREATE_WINDOW_VIEW)
        assert run_command(cluster, next_build, "backup", tmp_path / "backup").returncode == 0

        # One node of each role goes back, and prevents the finalization.
        for node_id in first_host_ids:
            restart_node(cluster, node_id, CURRENT_BUILD)
        refusal = run_command(cluster, next_build, "finalize-upgrade")
        assert refusal.returncode == 1
        assert [node_id for node_id in all_ids if node_id in refusal.stderr] == first_host_ids
        assert get_active_version(cluster) == old_version
        assert read_position_format(cluster) == old_position_format
        assert NEW_COMPONENT_MESSAGE not in read_log(cluster, *all_ids)

        for node_id in first_host_ids:
            restart_node(cluster, node_id, next_build)
        finalization = run_command(cluster, next_build, "finalize-upgrade")
        assert finalization.returncode == 0, finalization.stderr
        assert get_active_version(cluster) == new_version
        cluster.run_sql(CREATE_WINDOW_VIEW)
        assert cluster.run_sql("SELECT total FROM running_sums WHERE k = 10") == [(55,)]
        assert wait_until(lambda: NEW_COMPONENT_MESSAGE in read_log(cluster, *all_ids), TIMEOUT_SECONDS)
        assert wait_until(lambda: read_position_format(cluster) == old_position_format + 1, TIMEOUT_SECONDS)

        # The old build is refused by the directory, and with an empty one by the other nodes.
        message = f"but version {new_version} is active; the upgrade is finalized"
        cluster.kill_nodes("log-0", signal_number=signal.SIGTERM)
        check_start_is_refused(cluster, "log-0", message)
        cluster.clear_directory("log-0")
        check_start_is_refused(cluster, "log-0", message)
        assert message in read_log(cluster, *cluster.list_nodes("coordinator"))
        cluster.clear_directory("log-0")
        start_node(cluster, "log-0", next_build)
        assert cluster.wait_until_alive(TIMEOUT_SECONDS)
        restart_node(cluster, "coordinator-0", next_build)
        wait_for_writes(workload, 1)

    assert not cluster.list_exited_nodes()
    cluster.run_sql("FLUSH")
    for view_name in VIEWS:
        expected_rows = compute_expected_rows(view_name, len(workload.write_start_times))
        assert sorted(cluster.run_sql(f"TABLE {view_name}")) == expected_rows
    max_delay_seconds = max(workload.list_delays(baseline_start_time))
    print(f"{len(workload.write_start_times)} writes; {baseline_seconds=:.2f} {max_delay_seconds=:.2f}")
    print(f"slow writes, by their start: {workload.describe_slow_writes()}")
    assert max_delay_seconds - baseline_seconds <= MAX_EXTRA_DELAY_SECONDS

    # The old build restores a backup that the new one has taken before the finalization.
    cluster.kill_nodes(*all_ids)
    for node_id in all_ids:
        cluster.clear_directory(node_id)
        start_node(cluster, node_id, CURRENT_BUILD)
    assert cluster.wait_until_alive(TIMEOUT_SECONDS)
    restoration = run_command(cluster, CURRENT_BUILD, "restore", tmp_path / "backup")
    assert restoration.returncode == 0, restoration.stderr
    [(write_count,)] = cluster.run_sql("SELECT max(v) FROM events")
    assert sorted(cluster.run_sql("TABLE parity_sums")) == compute_expected_rows("parity_sums", write_count)


def test_local_cluster_goes_back_until_the_upgrade_is_finalized(start_cluster, next_build):
    cluster = start_cluster(java_options="-XX:TieredStopAtLevel=1")
    cluster.run_sql("CREATE TABLE regions (k int PRIMARY KEY)")
    cluster.run_sql("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM regions")

    def insert_and_check(key):
        cluster.run_sql(f"INSERT INTO regions VALUES ({key})")
        cluster.run_sql("FLUSH", TIMEOUT_SECONDS)
        assert cluster.run_sql("TABLE total") == [(key,)]

    for key, build in enumerate([next_build, CURRENT_BUILD, next_build], start=1):
        cluster.restart(build)
        insert_and_check(key)

    cluster.run_sql("CREATE USER loader")
    with (
        psycopg.connect(f"postgresql://loader@127.0.0.1:{cluster.port}/termflow", autocommit=True) as loader,
        pytest.raises(psycopg.errors.InsufficientPrivilege),
    ):
        loader.execute("CALL termflow.finalize_upgrade()")
    for _ in range(2):
        cluster.run_sql("CALL termflow.finalize_upgrade()")
    cluster.run_sql(CREATE_WINDOW_VIEW)
    insert_and_check(4)

    with pytest.raises(RuntimeError, match="the upgrade is finalized"):
        cluster.restart(CURRENT_BUILD)
    cluster.restart(next_build)
    insert_and_check(5)
    assert cluster.run_sql("SELECT max(total) FROM running_sums") == [(15,)]
