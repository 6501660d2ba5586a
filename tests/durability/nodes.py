"""The files of a cluster's nodes, and the operator's commands on them."""

import subprocess
from pathlib import Path

from harness import Cluster

RESTART_MARKER = "--- the test restarts this node\n"


def get_directory(cluster: Cluster, node: str) -> Path:
    return Path(cluster.get_node_directory(node))


def read_log(cluster: Cluster, node: str) -> str:
    """Returns the lines since the last restart_node."""
    return Path(f"{cluster.directory}/logs/{node}.log").read_text().rpartition(RESTART_MARKER)[2]


def restart_node(cluster: Cluster, node: str) -> None:
    """Marks the log first, because a new process can take seconds to write its first line."""
    with Path(f"{cluster.directory}/logs/{node}.log").open("a") as log:
        log.write(RESTART_MARKER)
    cluster.start_node(node)


def accept_loss(cluster: Cluster, node: str) -> subprocess.CompletedProcess[str]:
    command = ["bin/termflow", "accept-loss", "--data-dir", cluster.get_node_directory(node)]
    return subprocess.run(command, capture_output=True, text=True, check=False)
