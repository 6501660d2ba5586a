"""Runs the script in the first argument with servers that are already running, at the ports in the environment."""

import os
import runpy
import sys
import uuid

import clients_support
import harness

TOPIC_COMMANDS = {"create", "delete", "grow", "trim", "transactional"}


class SharedCluster(harness.Cluster):
    def __init__(self, name, port, workers):
        super().__init__(name, int(os.environ["SHARED_CLUSTER_PORT"]), workers)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        pass


class SharedPostgresServer:
    def __init__(self, port):
        self.port = int(os.environ["SHARED_POSTGRES_PORT"])

    def __enter__(self):
        return self

    def __exit__(self, *_):
        pass


class SharedBroker(clients_support.KafkaBroker):
    """Has a producer of its own, and gives the script's topics and transactional ids a unique prefix."""

    def __init__(self, port):
        super().__init__(int(os.environ["SHARED_BROKER_PORT"]))
        self.prefix = uuid.uuid4().hex + "_"

    def __enter__(self):
        self.start_tool(sys.stderr)
        return self

    def __exit__(self, *_):
        self.tool.kill()
        self.tool.wait()

    def run_command(self, command, *fields):
        if command in TOPIC_COMMANDS:
            fields = (self.prefix + fields[0], *fields[1:])
        return super().run_command(command, *fields)

    def send_records(self, topic, *arguments, **options):
        return super().send_records(self.prefix + topic, *arguments, **options)

    def format_options(self, topic, *arguments, **options):
        return super().format_options(self.prefix + topic, *arguments, **options)


if __name__ == "__main__":
    harness.Cluster = SharedCluster
    clients_support.KafkaBroker = SharedBroker
    clients_support.PostgresServer = SharedPostgresServer
    del sys.argv[0]
    sys.path[0] = os.path.dirname(sys.argv[0])
    runpy.run_path(sys.argv[0], run_name="__main__")
