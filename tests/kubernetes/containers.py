"""Runs the command of packaging/Dockerfile in namespaces, on a bridge inside the test's own network namespace.

The machine's /usr and JDK stand in for the base image, and a shared hosts file for the cluster's DNS.
"""

import contextlib
import itertools
import json
import os
import subprocess
import threading
from pathlib import Path

from harness import wait_until
from support.isolation import JOB_VARIABLE

SUBNET = "10.244.0"
IMAGE_JAVA_HOME = "/opt/java/openjdk"


def run_ip(arguments: str, pid: int | None = None) -> None:
    subprocess.run([*(["nsenter", f"--net=/proc/{pid}/ns/net"] if pid else []), "ip", *arguments.split()], check=True)


def read_instructions(keyword: str) -> list[str]:
    lines = Path("packaging/Dockerfile").read_text().splitlines()
    return [line.removeprefix(f"{keyword} ") for line in lines if line.startswith(f"{keyword} ")]


def list_image_mounts() -> list[str]:
    mounts = ["/usr:/usr:ro", f"{os.environ['JAVA_HOME']}:{IMAGE_JAVA_HOME}:ro"]
    mounts += [f"/dev/{name}:/dev/{name}:rw" for name in ("null", "random", "urandom")]
    for source, target in map(str.split, read_instructions("COPY")):
        mounts.append(f"{Path('target/builds/latest' if source == 'lib' else source).resolve()}:{target}:ro")
    return mounts


class PodNetwork:
    """Gives each container an unused IP address, unless reserved_addresses has one for its host name."""

    def __init__(self, etc_directory: Path) -> None:
        self.etc_directory = etc_directory
        self.reserved_addresses: dict[str, str] = {}
        self.addresses: dict[str, str] = {}
        self.is_dns_frozen = False
        self.unused_addresses = (f"{SUBNET}.{index}" for index in itertools.count(2))
        self.lock = threading.RLock()
        etc_directory.mkdir()
        (etc_directory / "nsswitch.conf").write_text("hosts: files\n")
        run_ip("link add name pods address 02:00:00:00:00:01 type bridge")
        run_ip(f"address add {SUBNET}.1/24 dev pods")
        run_ip("link set pods up")

    def assign_address(self, host_name: str) -> str:
        with self.lock:
            self.addresses[host_name] = self.reserved_addresses.pop(host_name, None) or next(self.unused_addresses)
            self.publish_addresses()
            return self.addresses[host_name]

    def publish_addresses(self) -> None:
        with self.lock:
            if not self.is_dns_frozen:
                lines = [f"{address} {name}\n" for name, address in self.addresses.items()]
                (self.etc_directory / "hosts.new").write_text("".join(["127.0.0.1 localhost\n", *lines]))
                (self.etc_directory / "hosts.new").rename(self.etc_directory / "hosts")


class Container:
    def __init__(
        self,
        network: PodNetwork,
        host_name: str,
        root_directory: Path,
        user: tuple[int, int],
        mounts: list[str],
        arguments: list[str],
        environment: dict[str, str],
        log_path: Path,
    ) -> None:
        self.address = network.assign_address(host_name)
        root_directory.mkdir()
        command = ["unshare", "--mount", "--net", "--pid", "--kill-child", "tests/kubernetes/enter_container.sh"]
        command += [str(root_directory), *map(str, user), *list_image_mounts(), f"{network.etc_directory}:/etc:ro"]
        command += [*mounts, "--", *json.loads(read_instructions("ENTRYPOINT")[0]), *arguments]
        environment = environment | {
            "PATH": "/usr/sbin:/usr/bin",
            "JAVA_HOME": IMAGE_JAVA_HOME,
            JOB_VARIABLE: os.environ[JOB_VARIABLE],
        }
        with log_path.open("a") as log:
            self.process = subprocess.Popen(command, env=environment, stdin=subprocess.PIPE, stdout=log, stderr=log)
        children_path = Path(f"/proc/{self.process.pid}/task/{self.process.pid}/children")
        self.pid = int(wait_until(children_path.read_text, 60, interval_seconds=0.01))
        self.link_name = f"pod{self.pid}"
        # A reused IP address keeps its MAC address, so that the peers' ARP caches stay valid.
        mac_address = f"02:00:00:00:00:{int(self.address.split('.')[-1]):02x}"
        run_ip(f"link add name {self.link_name} type veth peer name eth0 address {mac_address} netns {self.pid}")
        run_ip(f"link set {self.link_name} master pods up")
        for ip_arguments in ("link set lo up", f"address add {self.address}/24 dev eth0", "link set eth0 up"):
            run_ip(ip_arguments, self.pid)
        assert self.process.stdin
        with self.process.stdin as standard_input:
            standard_input.write(b"\n")

    def send_signal(self, signal_number: int) -> None:
        if self.process.poll() is None:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.pid, signal_number)

    def disconnect_network(self) -> None:
        """No peer receives another packet, not even the reset of a connection."""
        run_ip(f"link delete {self.link_name}")
