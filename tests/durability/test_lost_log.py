"""The catalog of a single coordinator changes only with a log server, or after abandon-log."""

import shutil
import signal
import subprocess

from durability.nodes import read_log, restart_node
from harness import wait_until

TABLE_QUERY = "SELECT table_name FROM information_schema.tables WHERE table_schema = 'public'"


def test_drop_is_refused_while_the_log_server_is_paused(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.run_sql("CREATE TABLE events (id int)")
    cluster.signal_node("log-0", signal.SIGSTOP)
    assert wait_until(lambda: ("log-0", "DEAD") in cluster.run_sql("SELECT node_id, state FROM termflow.nodes"), 30)
    refusal = cluster.try_sql("DROP TABLE events", 60)
    cluster.signal_node("log-0", signal.SIGCONT)
    assert refusal.startswith("ERROR 57P03"), refusal
    assert wait_until(lambda: ("log-0", "ALIVE") in cluster.run_sql("SELECT node_id, state FROM termflow.nodes"), 60)
    assert cluster.run_sql(TABLE_QUERY) == [("events",)]


def test_drop_needs_the_log_server_until_it_is_abandoned(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.run_sql("CREATE TABLE events (id int)")
    cluster.kill_nodes("log-0")
    assert wait_until(lambda: ("log-0", "DEAD") in cluster.run_sql("SELECT node_id, state FROM termflow.nodes"), 30)
    refusal = cluster.try_sql("DROP TABLE events", 60)
    assert refusal.startswith("ERROR 57P03"), refusal
    assert "termflow abandon-log --data-dir" in refusal
    assert cluster.run_sql(TABLE_QUERY) == [("events",)]

    cluster.kill_nodes("coordinator-0")
    restart_node(cluster, "coordinator-0")
    assert wait_until(lambda: "leads term" in read_log(cluster, "coordinator-0"), 90)
    assert cluster.try_sql(TABLE_QUERY, 12).startswith("ERROR")
    subprocess.run(
        ["bin/termflow", "abandon-log", "--data-dir", cluster.get_node_directory("coordinator-0")], check=True
    )
    assert wait_until(lambda: cluster.run_sql("DROP TABLE events"), 60)

    shutil.rmtree(cluster.get_node_directory("log-0"))
    cluster.start_node("log-0")
    assert wait_until(lambda: ("log-0", "ALIVE") in cluster.run_sql("SELECT node_id, state FROM termflow.nodes"), 60)
    cluster.run_sql("CREATE TABLE events (id int)")
    cluster.run_sql("INSERT INTO events VALUES (1)")
    assert cluster.run_sql("TABLE events") == [(1,)]
