"""A cluster whose nodes find each other by host name, each through a hosts file of its own."""

import os
import subprocess
from pathlib import Path

from harness import connect_to_port, wait_until

NODE_PORT, SQL_PORT = 7400, 4566


class NamedCluster:
    """Each node has its own loopback address and the same port, as the machines of a deployment have."""

    def __init__(self, directory, log_directory, worker_count):
        self.directory, self.log_directory, self.processes = Path(directory), Path(log_directory), {}
        self.worker_ids = [f"worker-{index}" for index in range(worker_count)]
        node_ids = ["coordinator-0", "frontend-0", "log-0", *self.worker_ids]
        self.addresses = {node_id: f"127.0.1.{index + 1}" for index, node_id in enumerate(node_ids)}
        for node_id in node_ids:
            self.set_records(node_id, {})

    def set_records(self, node_id, targets):
        """Makes node_id resolve each key of targets to the node in its value, and other names correctly."""
        lines = [f"{self.addresses[targets.get(name, name)]} {name}\n" for name in self.addresses]
        new_path = self.directory / "hosts.new"
        new_path.write_text("".join(lines))
        new_path.rename(self.directory / f"{node_id}.hosts")

    def start_node(self, node_id):
        role = node_id.partition("-")[0]
        command = ["bin/termflow", "node", "--role", role, "--node-id", node_id, "--data-dir", self.directory / node_id]
        command += ["--listen", f"{self.addresses[node_id]}:{NODE_PORT}", "--advertise-host", node_id]
        command += ["--coordinators", f"coordinator-0:{NODE_PORT}", "--memory", "512MB"]
        if role == "log":
            command += ["--log-servers", f"log-0:{NODE_PORT}"]
        elif role == "frontend":
            command += ["--sql-listen", f"127.0.0.1:{SQL_PORT}"]
        options = f"-Djdk.net.hosts.file={self.directory}/{node_id}.hosts -Dsun.net.inetaddr.ttl=0"
        environment = {**os.environ, "JDK_JAVA_OPTIONS": f"{options} -XX:TieredStopAtLevel=1"}
        with (self.log_directory / f"{node_id}.log").open("a") as log:
            self.processes[node_id] = subprocess.Popen(command, env=environment, stdout=log, stderr=log)

    def kill_node(self, node_id):
        self.processes[node_id].kill()
        self.processes[node_id].wait()

    def run_sql(self, statement, timeout_seconds=30):
        with connect_to_port(SQL_PORT) as connection:
            connection.execute(f"SET statement_timeout = {timeout_seconds * 1000}")
            cursor = connection.execute(statement)
            return cursor.fetchall() if cursor.description else cursor.statusmessage

    def __enter__(self):
        for node_id in self.addresses:
            self.start_node(node_id)
        query = "SELECT count(*) FROM termflow.nodes WHERE state = 'ALIVE'"
        if not wait_until(lambda: self.run_sql(query) == [(len(self.addresses),)], 120):
            self.__exit__()
            raise RuntimeError("the nodes are not ALIVE after 120 s")
        return self

    def __exit__(self, *_):
        for node_id in self.processes:
            self.kill_node(node_id)
