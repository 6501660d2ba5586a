"""A machine returns with an image of its earlier disk, after another has missed a write and the third has failed."""

import subprocess
import time
from pathlib import Path

from harness import wait_until


def list_machine(cluster, index):
    return [node for node in cluster.list_nodes() if node.endswith(f"-{index}")]


def copy_raft_files(source, target):
    """Overwrites the files in place, so that no birth time reveals the copy."""
    Path(target).mkdir(exist_ok=True)
    command = ["find", "raft", "coordinator-position", "-type", "f", "-exec", "cp", "--parents", "{}", target, ";"]
    subprocess.run(command, cwd=source, stderr=subprocess.DEVNULL, check=False)


def read_log(cluster, node):
    return Path(f"{cluster.directory}/logs/{node}.log").read_text()


def accept_loss(cluster, node):
    command = ["bin/termflow", "accept-loss", "--data-dir", cluster.get_node_directory(node)]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def roll_back_machine(cluster, restored_index, lagging_index, missing_index):
    """Loses the row 1 on all machines but the missing one, and starts the other two."""
    cluster.run_sql("CREATE TABLE t (id int)")
    cluster.kill_nodes(*list_machine(cluster, lagging_index))
    assert wait_until(lambda: cluster.run_sql("INSERT INTO t VALUES (0)", frontend_index=restored_index), 60)
    time.sleep(3)  # An image within 2 s of the failure is a documented limit.
    restored_nodes = list_machine(cluster, restored_index)
    for node in restored_nodes:
        copy_raft_files(cluster.get_node_directory(node), f"{cluster.directory}/image-{node}")
    cluster.run_sql("INSERT INTO t VALUES (1)", frontend_index=restored_index)
    time.sleep(1)  # The followers learn of the commit.
    cluster.kill_nodes(*cluster.list_nodes())
    for node in restored_nodes:
        copy_raft_files(f"{cluster.directory}/image-{node}", cluster.get_node_directory(node))
    for node in cluster.list_nodes():
        if node not in list_machine(cluster, missing_index):
            cluster.start_node(node)


def read_rows(cluster):
    return cluster.run_sql("SELECT id FROM t ORDER BY id", 5)


def test_group_waits_for_the_missing_machine(start_cluster):
    cluster = start_cluster(workers=3, coordinators=3, log_servers=3)
    roll_back_machine(cluster, restored_index=0, lagging_index=2, missing_index=1)
    assert wait_until(lambda: "termflow accept-loss --data-dir" in read_log(cluster, "coordinator-0"), 90)
    assert cluster.try_sql("TABLE t", 2).startswith("ERROR")
    for node in list_machine(cluster, 1):
        cluster.start_node(node)
    assert wait_until(lambda: read_rows(cluster), 90) == [(0,), (1,)]


def test_only_coordinator_never_answers_after_the_rollback_of_its_machine(start_cluster):
    cluster = start_cluster(workers=3, log_servers=3)
    roll_back_machine(cluster, restored_index=0, lagging_index=2, missing_index=1)
    assert wait_until(lambda: "waits for its Raft group" in read_log(cluster, "log-0"), 90)
    assert cluster.try_sql("SELECT count(*) FROM termflow.nodes", 5).startswith("ERROR")
    cluster.start_node("log-1")
    assert wait_until(lambda: "has lost committed changes" in read_log(cluster, "coordinator-0"), 60)


def test_returning_member_keeps_its_entries_after_an_accepted_loss(start_cluster):
    cluster = start_cluster(workers=3, coordinators=3, log_servers=3)
    roll_back_machine(cluster, restored_index=0, lagging_index=2, missing_index=1)
    assert wait_until(lambda: "termflow accept-loss --data-dir" in read_log(cluster, "coordinator-0"), 90)
    assert accept_loss(cluster, "coordinator-0").returncode == 0
    assert wait_until(lambda: read_rows(cluster), 90) == [(0,)]
    cluster.run_sql("INSERT INTO t VALUES (2)")

    # With this file, the coordinators would refuse the log server before its own group could.
    Path(cluster.get_node_directory("log-1"), "coordinator-position").unlink()
    for node in ("coordinator-1", "log-1"):
        cluster.start_node(node)
        assert wait_until(lambda node=node: "has lost committed entries" in read_log(cluster, node), 60), node
        assert wait_until(lambda node=node: not cluster.find_pid(node), 30)
    assert wait_until(lambda: read_rows(cluster), 30) == [(0,), (2,)]

    refusal = accept_loss(cluster, "coordinator-0")
    assert refusal.returncode == 1
    assert "nothing has changed" in refusal.stderr
    assert not list(Path(cluster.get_node_directory("coordinator-0")).glob("accept-loss*"))
