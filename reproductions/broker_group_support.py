"""Several Kafka brokers, which can be killed or lose their connection to the controller."""

import contextlib
import socket
import subprocess
import threading

from clients_support import KafkaBroker, is_listening
from harness import wait_until

SMALL_HEAPS = {"WORKER": "-Xmx400m", "LOG": "-Xmx400m", "FRONTEND": "-Xmx500m", "COORDINATOR": "-Xmx300m"}


class TcpProxy:
    """Forwards port to target_port. While it is blocked, it closes every connection."""

    def __init__(self, port, target_port):
        self.listener, self.target_port = socket.create_server(("127.0.0.1", port)), target_port
        self.sockets, self.is_blocked = [], False
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            try:
                if self.is_blocked:
                    raise ConnectionRefusedError
                server = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            self.sockets += [client, server]
            for pair in ((client, server), (server, client)):
                threading.Thread(target=self.copy_bytes, args=pair, daemon=True).start()

    def copy_bytes(self, source, target):
        with contextlib.suppress(OSError):
            while (data := source.recv(65536)) and not self.is_blocked:
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)

    def set_blocked(self, is_blocked):
        self.is_blocked = is_blocked
        while is_blocked and self.sockets:
            with contextlib.suppress(OSError):
                self.sockets.pop().shutdown(socket.SHUT_RDWR)


class BrokerGroup(KafkaBroker):
    """Broker 1 is on port, with the controller. The other brokers reach the controller through controller_link."""

    def __init__(self, port, broker_count, settings=()):
        super().__init__(port)
        self.settings, self.member_processes = settings, {}
        self.ports = {broker_id: port + 2 * (broker_id - 1) for broker_id in range(1, broker_count + 1)}
        self.controller_link = TcpProxy(port + 3, port + 1)

    def start_broker(self):
        with open(f"{self.directory}/server.properties", "a") as settings:
            settings.write(
                "\n"
                + "\n".join(
                    [
                        *self.settings,
                        f"advertised.listeners=PLAINTEXT://{self.address},CONTROLLER://127.0.0.1:{self.port + 3}",
                    ]
                )
            )
        super().start_broker()
        for broker_id in list(self.ports)[1:]:
            with (
                open(f"{self.directory}/server.properties") as common,
                open(f"{self.directory}/{broker_id}.properties", "w") as settings,
            ):
                settings.write(
                    "\n".join(
                        [
                            common.read(),
                            "process.roles=broker",
                            f"node.id={broker_id}",
                            f"log.dirs=data{broker_id}",
                            f"listeners=PLAINTEXT://127.0.0.1:{self.ports[broker_id]}",
                            f"advertised.listeners=PLAINTEXT://127.0.0.1:{self.ports[broker_id]}",
                            f"controller.quorum.voters=1@127.0.0.1:{self.port + 3}",
                        ]
                    )
                )
            subprocess.run(
                [
                    *self.java_command,
                    "kafka.tools.StorageTool",
                    "format",
                    "-t",
                    "QUFBQUFBQUFBQUFBQUFBQQ",
                    "-c",
                    f"{broker_id}.properties",
                ],
                cwd=self.directory,
                stdout=self.log_file,
                stderr=self.log_file,
                check=True,
            )
            self.start_member(broker_id)

    def start_member(self, broker_id):
        self.member_processes[broker_id] = subprocess.Popen(
            [*self.java_command, "kafka.Kafka", f"{broker_id}.properties"],
            cwd=self.directory,
            stdout=self.log_file,
            stderr=self.log_file,
        )
        if not wait_until(lambda: is_listening(self.ports[broker_id]), 90):
            raise RuntimeError(f"broker {broker_id} does not listen on port {self.ports[broker_id]}")

    def kill_member(self, broker_id):
        self.member_processes[broker_id].kill()
        self.member_processes[broker_id].wait()

    def __exit__(self, *_):
        for broker_id in self.member_processes:
            self.kill_member(broker_id)
        super().__exit__()

    def create_topic(self, topic, *replica_lists):
        """Each of replica_lists has the broker ids of one partition, with its leader first, as in "2,1"."""
        self.run_command("create-replicated", topic, len(self.ports), *replica_lists)

    def format_options(self, topic, record_format="json"):
        addresses = ",".join(f"127.0.0.1:{port}" for port in self.ports.values())
        return f"connector = 'kafka', bootstrap_servers = '{addresses}', topic = '{topic}', format = '{record_format}'"
