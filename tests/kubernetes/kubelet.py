"""Stands in for the scheduler and the kubelets: runs each pod of the API server, probes it, and terminates it."""

import base64
import concurrent.futures
import os
import re
import signal
import threading
import time
import urllib.error
from pathlib import Path
from typing import Any

from kubernetes.containers import Container, PodNetwork
from kubernetes.control_plane import CORE_PATH, NAMESPACE, ControlPlane, is_available

POLL_SECONDS = 0.5


def get_host_name(pod: Any) -> str:
    return f"{pod['spec']['hostname']}.{pod['spec']['subdomain']}.{NAMESPACE}.svc.cluster.local"


def get_probe_url(pod: Any, address: str, probe_name: str) -> str:
    container = pod["spec"]["containers"][0]
    request = container[probe_name]["httpGet"]
    ports = {port["name"]: port["containerPort"] for port in container["ports"]}
    return f"http://{address}:{ports[request['port']]}{request['path']}"


def resolve_variable(pod: Any, variable: Any) -> str:
    if "valueFrom" not in variable:
        return variable.get("value", "")
    section, field = variable["valueFrom"]["fieldRef"]["fieldPath"].split(".")
    return pod[section][field]


class Kubelet:
    """A container that exits without the deletion of its pod fails the test."""

    def __init__(self, control_plane: ControlPlane, directory: Path, log_directory: Path) -> None:
        self.control_plane, self.directory, self.log_directory = control_plane, directory, log_directory
        directory.mkdir()
        self.network = PodNetwork(directory / "etc")
        self.containers: dict[str, Container] = {}
        self.pods: dict[str, Any] = {}
        self.stop_event = threading.Event()
        self.executor = concurrent.futures.ThreadPoolExecutor(64)
        self.futures = [self.executor.submit(self.watch_pods)]

    def close(self) -> None:
        self.stop_event.set()
        self.executor.shutdown()
        self.raise_failures()

    def raise_failures(self) -> None:
        for future in self.futures:
            if future.done():
                future.result()

    def watch_pods(self) -> None:
        started_uids = set()
        while not self.stop_event.wait(POLL_SECONDS):
            self.pods = self.control_plane.list_objects(f"{CORE_PATH}/pods")
            for name, pod in self.pods.items():
                if "nodeName" not in pod["spec"]:
                    target = {"kind": "Node", "name": f"machine-{name.split('-')[-1]}"}
                    binding = {"metadata": {"name": name}, "target": target}
                    self.control_plane.send_request("POST", f"{CORE_PATH}/pods/{name}/binding", binding)
                elif pod["metadata"]["uid"] not in started_uids:
                    started_uids.add(pod["metadata"]["uid"])
                    self.futures.append(self.executor.submit(self.run_pod, pod))

    def run_pod(self, pod: Any) -> None:
        name = pod["metadata"]["name"]
        container = self.containers[name] = self.start_container(pod)
        try:
            was_ready = None
            while not self.stop_event.wait(POLL_SECONDS):
                has_exited = container.process.poll() is not None
                if has_exited:
                    self.pods[name] = self.control_plane.send_request("GET", f"{CORE_PATH}/pods/{name}")
                if "deletionTimestamp" in self.pods[name]["metadata"]:
                    self.terminate_pod(self.pods[name], container)
                    return
                assert not has_exited, f"pod {name} has exited with status {container.process.returncode}"
                is_ready = is_available(get_probe_url(pod, container.address, "readinessProbe"))
                if is_ready != was_ready:
                    was_ready = is_ready
                    conditions = [{"type": "Ready", "status": str(is_ready)}]
                    status = {"phase": "Running", "podIP": container.address, "conditions": conditions}
                    self.control_plane.send_request("PATCH", f"{CORE_PATH}/pods/{name}/status", {"status": status})
        finally:
            container.send_signal(signal.SIGKILL)
            container.process.wait()

    def terminate_pod(self, pod: Any, container: Container) -> None:
        name = pod["metadata"]["name"]
        deadline = time.monotonic() + pod["metadata"]["deletionGracePeriodSeconds"]
        if lifecycle := pod["spec"]["containers"][0].get("lifecycle"):
            self.stop_event.wait(lifecycle["preStop"]["sleep"]["seconds"])
        container.send_signal(signal.SIGTERM)
        while container.process.poll() is None:
            assert time.monotonic() < deadline, f"pod {name} has exceeded its grace period"
            if self.stop_event.wait(0.05):
                return
        self.control_plane.send_request("DELETE", f"{CORE_PATH}/pods/{name}", {"gracePeriodSeconds": 0})

    def fail_pods(self, names: list[str]) -> None:
        """As after a power loss of their machines, the pods vanish silently, and are created again."""
        containers = [self.containers[name] for name in names]
        for container in containers:
            container.send_signal(signal.SIGSTOP)
            container.disconnect_network()
        for name, container in zip(names, containers, strict=True):
            self.control_plane.send_request("DELETE", f"{CORE_PATH}/pods/{name}")
            container.send_signal(signal.SIGKILL)

    def evict_pod(self, name: str) -> bool:
        """Returns False if the pod's disruption budget refuses the eviction."""
        eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": name}}
        try:
            self.control_plane.send_request("POST", f"{CORE_PATH}/pods/{name}/eviction", eviction)
        except urllib.error.HTTPError as error:
            if error.code != 429:
                raise
            return False
        return True

    def start_container(self, pod: Any) -> Container:
        container, security = pod["spec"]["containers"][0], pod["spec"]["securityContext"]
        pod_directory = self.directory / pod["metadata"]["uid"]
        volumes = {volume["name"]: self.create_volume(pod, volume, pod_directory) for volume in pod["spec"]["volumes"]}
        mounts = [
            f"{volumes[mount['name']]}:{mount['mountPath']}:{'ro' if mount.get('readOnly') else 'rw'}"
            for mount in container["volumeMounts"]
        ]
        environment = {variable["name"]: resolve_variable(pod, variable) for variable in container["env"]}
        return Container(
            self.network,
            get_host_name(pod),
            pod_directory / "root",
            (security["runAsUser"], security["runAsGroup"]),
            mounts,
            [re.sub(r"\$\((\w+)\)", lambda match: environment[match[1]], argument) for argument in container["args"]],
            environment,
            self.log_directory / f"{pod['metadata']['name']}.log",
        )

    def create_volume(self, pod: Any, volume: Any, pod_directory: Path) -> Path:
        """As with a kubelet, root owns the volume, and the pod has access through its fsGroup."""
        claim = volume.get("persistentVolumeClaim")
        directory = self.directory / claim["claimName"] if claim else pod_directory / volume["name"]
        directory.mkdir(parents=True, exist_ok=True)
        os.chown(directory, 0, pod["spec"]["securityContext"]["fsGroup"])
        directory.chmod(0o2775)
        if secret := volume.get("secret"):
            data = self.control_plane.send_request("GET", f"{CORE_PATH}/secrets/{secret['secretName']}")["data"]
            (directory / "..data").mkdir()
            for item in secret.get("items", [{"key": key, "path": key} for key in data]):
                path = directory / "..data" / item["path"]
                path.write_bytes(base64.b64decode(data[item["key"]]))
                path.chmod(secret["defaultMode"])
                (directory / item["path"]).symlink_to(path.relative_to(directory))
        return directory
