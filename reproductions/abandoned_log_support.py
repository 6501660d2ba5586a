"""Replaces a lost log group as docs/coordinator.md describes, and keeps the directories that were lost."""

import os
import shutil

from harness import wait_until
from operator_support import check_setup, run_termflow

LOG_SERVER_IDS = ["l0", "l1", "l2"]
ROW_COUNT = 10


def start_log_servers(cluster):
    for node_id in LOG_SERVER_IDS:
        cluster.start_node(node_id)
    cluster.wait_for_nodes(LOG_SERVER_IDS, "ALIVE")


def replace_log_group(cluster, election_count=3):
    """Afterwards, the new group has acknowledged ROW_COUNT rows of the table events."""
    cluster.launch_cluster(LOG_SERVER_IDS)
    cluster.run_sql("CREATE TABLE previous (id int)")
    # Each restart raises the Raft term, as the elections of a long-running group do.
    for _ in range(election_count):
        cluster.kill_nodes(*LOG_SERVER_IDS)
        start_log_servers(cluster)
        cluster.run_sql("INSERT INTO previous VALUES (1)")
    for _ in range(100):
        cluster.run_sql("INSERT INTO previous VALUES (1)")

    cluster.kill_nodes(*LOG_SERVER_IDS)
    for node_id in LOG_SERVER_IDS:
        os.rename(cluster.get_node_directory(node_id), f"{cluster.directory}/abandoned-{node_id}")
    dead_count_query = "SELECT count(*) FROM termflow.nodes WHERE state = 'DEAD'"
    check_setup(wait_until(lambda: cluster.run_sql(dead_count_query) == [(3,)], 60), "the log servers are not DEAD")
    status, output = run_termflow("abandon-log", "--data-dir", cluster.get_node_directory("c0"))
    check_setup(status == 0, f"abandon-log exited with {status}: {output}")
    cluster.run_sql("DROP TABLE previous", 60)
    start_log_servers(cluster)

    cluster.run_sql("CREATE TABLE events (id int) WITH (partitions = 1)")
    for row_id in range(ROW_COUNT):
        cluster.run_sql(f"INSERT INTO events VALUES ({row_id})")


def restart_log_servers(cluster, node_ids, *, uses_abandoned_directories):
    cluster.kill_nodes(*node_ids)
    for node_id in node_ids:
        if uses_abandoned_directories:
            shutil.rmtree(cluster.get_node_directory(node_id))
            os.rename(f"{cluster.directory}/abandoned-{node_id}", cluster.get_node_directory(node_id))
        cluster.start_node(node_id)
