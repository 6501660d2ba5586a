"""The random cluster id: its creation, its persistence, and the refusal of nodes with another one."""

import re
import shutil
from pathlib import Path

import pytest

from harness import wait_until

TIMEOUT_SECONDS = 90
JAVA_OPTIONS = "-XX:TieredStopAtLevel=1"


def get_cluster_id(cluster):
    cluster_id = wait_until(lambda: cluster.run_sql("SELECT cluster_id FROM termflow.cluster")[0][0], TIMEOUT_SECONDS)
    assert re.fullmatch("[0-9a-f]{16}", cluster_id or "")
    return cluster_id


def read_log(cluster, node_id):
    return Path(cluster.directory, f"logs/{node_id}.log").read_text()


@pytest.mark.parametrize("release_name", ["first_release", "second_release", "third_release"])
def test_upgraded_cluster_gets_an_id_and_accepts_older_directories(start_cluster, request, release_name, tmp_path):
    cluster = start_cluster(release=request.getfixturevalue(release_name), java_options=JAVA_OPTIONS)
    cluster.run_sql("CREATE TABLE events (k int)")
    cluster.run_sql("CREATE MATERIALIZED VIEW total AS SELECT sum(k) FROM events")
    cluster.run_sql("INSERT INTO events VALUES (1)")
    cluster.run_sql("FLUSH")
    cluster.run_command("stop")
    shutil.copytree(cluster.get_node_directory("worker-0"), tmp_path / "worker-0")
    cluster.restart()
    cluster_id = get_cluster_id(cluster)

    cluster.run_command("stop")
    for node_id in ("worker-0", "worker-1"):
        shutil.rmtree(cluster.get_node_directory(node_id))
    shutil.move(tmp_path / "worker-0", cluster.get_node_directory("worker-0"))
    cluster.restart()
    assert get_cluster_id(cluster) == cluster_id
    cluster.run_sql("INSERT INTO events VALUES (2)")
    cluster.run_sql("FLUSH", TIMEOUT_SECONDS)
    assert cluster.run_sql("TABLE total") == [(3,)]
    for node_id in ("coordinator-0", "log-0", "worker-0", "worker-1"):
        assert Path(cluster.get_node_directory(node_id), "cluster-identity").exists()


def test_directories_of_a_previous_cluster_are_refused_on_both_sides(start_network_cluster):
    cluster = start_network_cluster(worker_count=1, coordinator_count=1, java_options=JAVA_OPTIONS)
    previous_id = get_cluster_id(cluster)
    cluster.run_sql("CREATE TABLE previous (k int)")
    cluster.run_sql("INSERT INTO previous VALUES (666)")
    node_ids, leftover_ids = cluster.list_nodes(), ("log-0", "worker-0")
    cluster.kill_nodes(*node_ids)
    for node_id in leftover_ids:
        cluster.copy_directory(node_id)
    for node_id in node_ids:
        if not node_id.startswith("frontend"):  # A frontend's directory belongs to no cluster.
            cluster.clear_directory(node_id)
        cluster.start_node(node_id)
    assert cluster.wait_until_alive(TIMEOUT_SECONDS)
    cluster_id = get_cluster_id(cluster)
    assert cluster_id != previous_id
    cluster.run_sql("CREATE TABLE events (k int)")
    cluster.run_sql("INSERT INTO events VALUES (1)")

    cluster.kill_nodes(*leftover_ids)
    for node_id in leftover_ids:
        cluster.restore_directory(node_id)
        cluster.start_node(node_id)
        assert cluster.nodes[node_id].process.wait(TIMEOUT_SECONDS) == 1
        reason = f"another cluster than node {node_id}: their cluster ids are {cluster_id} and {previous_id}"
        assert reason in read_log(cluster, node_id)
        assert reason in read_log(cluster, "coordinator-0")
        cluster.clear_directory(node_id)
        cluster.start_node(node_id)
    assert cluster.wait_until_alive(TIMEOUT_SECONDS)
    assert cluster.run_sql("TABLE events") == [(1,)]


def test_node_of_a_release_without_feature_versions_is_refused(start_network_cluster, third_release, monkeypatch):
    cluster = start_network_cluster(worker_count=1, log_count=1, coordinator_count=1, java_options=JAVA_OPTIONS)
    cluster.kill_nodes("worker-0")
    cluster.clear_directory("worker-0")
    monkeypatch.chdir(third_release)
    cluster.start_node("worker-0")
    reason = "stop all nodes before this upgrade"
    assert wait_until(lambda: reason in read_log(cluster, "coordinator-0"), TIMEOUT_SECONDS)
    assert cluster.run_sql("SELECT state FROM termflow.nodes WHERE node_id = 'worker-0'") == [("DEAD",)]
