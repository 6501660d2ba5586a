"""A Kubernetes control plane on loopback: etcd, the API server, and the controllers that the chart's objects need."""

import base64
import contextlib
import json
import os
import secrets
import ssl
import subprocess
import urllib.request
from pathlib import Path
from typing import Any

from harness import wait_until

CHART_DIRECTORY = "packaging/helm/termflow"
NAMESPACE = "streaming"
RELEASE = "freight"
CORE_PATH = f"/api/v1/namespaces/{NAMESPACE}"
APPS_PATH = f"/apis/apps/v1/namespaces/{NAMESPACE}"
START_TIMEOUT_SECONDS = 300


def get_program(name: str) -> Path:
    return Path(os.environ["TERMFLOW_KUBERNETES_DIRECTORY"], "bin", name)


class ControlPlane:
    """Its namespace enforces the restricted Pod Security Standard."""

    def __init__(self, directory: Path, port: int, log_directory: Path, exit_stack: contextlib.ExitStack) -> None:
        self.directory, self.log_directory, self.exit_stack = directory, log_directory, exit_stack
        self.url, self.token = f"https://127.0.0.1:{port}", secrets.token_hex(16)
        self.kubeconfig = directory / "kubeconfig"
        directory.mkdir()
        key, certificate = directory / "server.key", directory / "server.crt"
        subprocess.run(
            ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", key, "-out", certificate]
            + ["-subj", "/CN=apiserver", "-addext", "subjectAltName=IP:127.0.0.1"],
            check=True,
            capture_output=True,
        )
        self.tls_context = ssl.create_default_context(cafile=certificate)
        self.write_kubeconfig(certificate)
        (directory / "tokens.csv").write_text(f"{self.token},admin,admin,system:masters\n")
        etcd_url, peer_url = f"http://127.0.0.1:{port + 1}", f"http://127.0.0.1:{port + 2}"
        self.start_program(
            "etcd",
            f"--data-dir={directory / 'etcd'}",
            f"--listen-client-urls={etcd_url}",
            f"--advertise-client-urls={etcd_url}",
            f"--listen-peer-urls={peer_url}",
            f"--initial-advertise-peer-urls={peer_url}",
            f"--initial-cluster=default={peer_url}",
        )
        assert wait_until(lambda: is_available(f"{etcd_url}/health"), START_TIMEOUT_SECONDS)
        self.start_program(
            "kube-apiserver",
            f"--etcd-servers={etcd_url}",
            "--bind-address=127.0.0.1",
            "--advertise-address=127.0.0.1",
            "--endpoint-reconciler-type=none",
            f"--secure-port={port}",
            f"--tls-cert-file={certificate}",
            f"--tls-private-key-file={key}",
            f"--token-auth-file={directory / 'tokens.csv'}",
            "--authorization-mode=RBAC",
            f"--service-account-issuer={self.url}",
            f"--service-account-key-file={key}",
            f"--service-account-signing-key-file={key}",
            "--service-cluster-ip-range=10.96.0.0/24",
        )
        assert wait_until(lambda: is_available(f"{self.url}/readyz", self.tls_context), START_TIMEOUT_SECONDS)
        labels = {"pod-security.kubernetes.io/enforce": "restricted"}
        self.send_request("POST", "/api/v1/namespaces", {"metadata": {"name": NAMESPACE, "labels": labels}})
        self.send_request("POST", f"{CORE_PATH}/serviceaccounts", {"metadata": {"name": "default"}})
        self.start_program(
            "kube-controller-manager",
            f"--kubeconfig={self.kubeconfig}",
            "--controllers=statefulset-controller,disruption-controller",
            "--leader-elect=false",
            "--secure-port=0",
        )

    def write_kubeconfig(self, certificate: Path) -> None:
        cluster = {"server": self.url, "certificate-authority": str(certificate)}
        config = {
            "apiVersion": "v1",
            "kind": "Config",
            "current-context": "test",
            "clusters": [{"name": "test", "cluster": cluster}],
            "users": [{"name": "test", "user": {"token": self.token}}],
            "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test", "namespace": NAMESPACE}}],
        }
        self.kubeconfig.touch(mode=0o600)
        self.kubeconfig.write_text(json.dumps(config))

    def start_program(self, name: str, *arguments: str) -> None:
        with (self.log_directory / f"{name}.log").open("w") as log:
            process = subprocess.Popen([get_program(name), *arguments], stdout=log, stderr=log)
        self.exit_stack.enter_context(process)
        self.exit_stack.callback(process.kill)

    def send_request(self, method: str, path: str, body: Any = None) -> Any:
        content_type = "application/merge-patch+json" if method == "PATCH" else "application/json"
        request = urllib.request.Request(
            self.url + path,
            None if body is None else json.dumps(body).encode(),
            {"Authorization": f"Bearer {self.token}", "Content-Type": content_type},
            method=method,
        )
        with create_opener(self.tls_context).open(request, timeout=60) as response:
            return json.load(response)

    def list_objects(self, path: str) -> dict[str, Any]:
        """Returns the objects of the collection at path, by name."""
        return {item["metadata"]["name"]: item for item in self.send_request("GET", path)["items"]}

    def create_secret(self, name: str, directory: Path) -> None:
        data = {path.name: base64.b64encode(path.read_bytes()).decode() for path in directory.iterdir()}
        self.send_request("POST", f"{CORE_PATH}/secrets", {"metadata": {"name": name}, "data": data})

    def apply_chart(self, values: dict[str, Any], release: str = RELEASE) -> str:
        """Installs or upgrades the release. The keys of values are paths. Returns Helm's error, or an empty string."""
        values = {"image.repository": "example.invalid/termflow", "credentialsSecret": "credentials"} | values
        result = subprocess.run(
            [get_program("helm"), "upgrade", "--install", release, CHART_DIRECTORY]
            + [f"--set-json={path}={json.dumps(value)}" for path, value in values.items()],
            env={"KUBECONFIG": str(self.kubeconfig), "HOME": str(self.directory)},
            capture_output=True,
            text=True,
        )
        return result.stderr if result.returncode != 0 else ""


def create_opener(tls_context: ssl.SSLContext | None = None) -> urllib.request.OpenerDirector:
    """All servers of these tests are local, so the opener uses no proxy."""
    handler = urllib.request.HTTPSHandler(context=tls_context)
    return urllib.request.build_opener(urllib.request.ProxyHandler({}), handler)


def is_available(url: str, tls_context: ssl.SSLContext | None = None) -> bool:
    try:
        with create_opener(tls_context).open(url, timeout=5):
            return True
    except OSError:
        return False
