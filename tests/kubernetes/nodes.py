"""Nodes that `termflow node` starts on loopback, each with a health address and a drain."""

import contextlib
import os
import subprocess
import urllib.error
from pathlib import Path
from typing import Any

from harness import connect_to_port, wait_until
from kubernetes.control_plane import create_opener

TIMEOUT_SECONDS = 180
SIGTERM_STATUS = 143


class Node:
    def __init__(self, nodes: "Nodes", node_id: str, port: int, options: dict[str, Any]) -> None:
        self.nodes, self.node_id, self.port = nodes, node_id, port
        self.log_path = nodes.log_directory / f"{node_id}.log"
        self.options = {
            "role": node_id.split("-")[0],
            "node-id": node_id,
            "host-id": node_id,
            "data-dir": nodes.directory / node_id,
            "memory": "384MB",
            "listen": f"127.0.0.1:{port}",
            "health-listen": f"127.0.0.1:{port + 2}",
            "sql-listen": f"127.0.0.1:{port + 3}",
            "drain-timeout": 600,
            "coordinators": f"{nodes.coordinator_host}:{nodes.first_port}",
        } | options
        self.start_process()

    def start_process(self) -> None:
        command = ["bin/termflow", "node", *(f"--{name}={value}" for name, value in self.options.items())]
        java_options = f"-XX:TieredStopAtLevel=1 -Djdk.net.hosts.file={self.nodes.hosts_path}"
        with self.log_path.open("a") as log:
            self.process = subprocess.Popen(
                command, env=os.environ | {"TERMFLOW_JAVA_OPTIONS": java_options}, stdout=log, stderr=log
            )
        self.nodes.exit_stack.enter_context(self.process)
        self.nodes.exit_stack.callback(self.process.kill)

    def stop_process(self) -> None:
        self.process.terminate()
        assert self.process.wait(TIMEOUT_SECONDS) == SIGTERM_STATUS

    def fetch_path(self, path: str) -> tuple[int, str] | None:
        """Returns the status and text of the response, or None without one."""
        try:
            with create_opener().open(f"http://127.0.0.1:{self.port + 2}{path}", timeout=10) as response:
                return response.status, response.read().decode().strip()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode().strip()
        except OSError:
            return None

    def wait_for_response(self, path: str, status: int, text: str) -> None:
        assert wait_until(lambda: self.fetch_path(path) == (status, text), TIMEOUT_SECONDS), self.fetch_path(path)

    def wait_until_ready(self) -> None:
        self.wait_for_response("/readyz", 200, "ready")

    def connect(self) -> Any:
        return wait_until(lambda: connect_to_port(self.port + 3), TIMEOUT_SECONDS)


class Nodes:
    """The first node must be the only coordinator, and the second one the first log server."""

    def __init__(self, directory: Path, first_port: int, log_directory: Path, exit_stack: contextlib.ExitStack) -> None:
        self.directory, self.first_port = directory, first_port
        self.log_directory, self.exit_stack = log_directory, exit_stack
        self.coordinator_host = "127.0.0.1"
        self.hosts_path = directory / "hosts"
        self.hosts_path.write_text("127.0.0.1 localhost\n")
        self.nodes_by_id: dict[str, Node] = {}

    def __getitem__(self, node_id: str) -> Node:
        return self.nodes_by_id[node_id]

    def get_port(self, node_index: int) -> int:
        return self.first_port + 10 * node_index

    def start_node(self, node_id: str, options: dict[str, Any] | None = None) -> Node:
        self.nodes_by_id[node_id] = Node(self, node_id, self.get_port(len(self.nodes_by_id)), options or {})
        return self[node_id]

    def start_cluster(self, worker_count: int, coordinator_options: dict[str, Any] | None = None) -> None:
        self.start_node("coordinator-0", coordinator_options)
        self.start_node("log-0", {"log-servers": f"127.0.0.1:{self.get_port(1)}"})
        self.start_node("frontend-0")
        for index in range(worker_count):
            self.start_node(f"worker-{index}")
        for node in self.nodes_by_id.values():
            node.wait_until_ready()
