"""Runs the chart's pods in namespaces, under the real StatefulSet and disruption controllers, while a client writes."""

import shutil
import signal

import pytest

from harness import wait_until
from kubernetes.control_plane import NAMESPACE, RELEASE, is_available
from kubernetes.kubelet import Kubelet, get_host_name, get_probe_url
from kubernetes.release import MEMORY_MIB, TIMEOUT_SECONDS, Release, Writer

pytestmark = [pytest.mark.cpu_load(4), pytest.mark.memory(6)]

STATE_COUNTS = "SELECT state, count(*) FROM termflow.nodes GROUP BY 1 ORDER BY 1"


@pytest.fixture
def release(control_plane, tmp_path, output_directory, exit_stack):
    kubelet = Kubelet(control_plane, tmp_path / "kubelet", output_directory)
    exit_stack.callback(kubelet.close)
    return Release(control_plane, kubelet, tmp_path / "credentials")


def get_uids(release):
    return {pod["metadata"]["uid"] for pod in release.list_pods().values()}


def test_rolling_update_and_scale_down(release, output_directory, exit_stack):
    release.apply_values({})
    assert wait_until(lambda: release.run_sql("SELECT 1"), TIMEOUT_SECONDS)
    writer = Writer(release, exit_stack)
    writer.wait_for_progress()
    old_uids = get_uids(release)
    release.apply_values({f"{role}.podAnnotations": {"revision": "2"} for role in MEMORY_MIB})
    assert not old_uids & get_uids(release)
    release.wait_for_rows(STATE_COUNTS, [("ALIVE", 11)])
    for name in release.list_pods():
        if "worker" in name or "frontend" in name:
            assert "the drain finished" in (output_directory / f"{name}.log").read_text(), name

    release.apply_values({"worker.replicas": 2})
    shutil.rmtree(release.kubelet.directory / f"data-{RELEASE}-worker-2")
    release.wait_for_rows(STATE_COUNTS, [("ALIVE", 10), ("DEAD", 1)])
    writer.stop_and_check_totals()


def test_pods_return_with_other_addresses(release, output_directory, exit_stack):
    release.apply_values({"frontend.replicas": 1})
    assert wait_until(lambda: release.run_sql("SELECT 1"), TIMEOUT_SECONDS)
    writer = Writer(release, exit_stack)
    writer.wait_for_progress()
    kubelet, network = release.kubelet, release.kubelet.network

    # The workers and the frontend keep running, and must find all members at new addresses.
    kubelet.fail_pods([name for name in release.list_pods() if "coordinator" in name or "log" in name])
    release.wait_for_rollout()
    writer.wait_for_progress()

    # Two workers exchange their addresses, while the DNS still has the old ones.
    names = [f"{RELEASE}-worker-{index}" for index in (0, 1)]
    first_host, second_host = (get_host_name(release.list_pods()[name]) for name in names)
    network.is_dns_frozen = True
    network.reserved_addresses[first_host] = network.addresses[second_host]
    network.reserved_addresses[second_host] = network.addresses[first_host]
    kubelet.fail_pods(names)
    refusal = f"host name {first_host} resolves to node {names[1]}"
    assert wait_until(lambda: refusal in (output_directory / f"{names[1]}.log").read_text(), TIMEOUT_SECONDS)
    network.is_dns_frozen = False
    network.publish_addresses()
    release.wait_for_rollout()
    writer.stop_and_check_totals()


def test_budget_refuses_an_eviction_while_another_member_is_not_ready(release):
    release.apply_values({"worker.replicas": 1, "frontend.replicas": 1, "log.replicas": 1})
    kubelet, control_plane = release.kubelet, release.control_plane
    for name, pod in release.list_pods().items():
        for probe_name in ("startupProbe", "livenessProbe"):
            url = get_probe_url(pod, kubelet.containers[name].address, probe_name)
            assert wait_until(lambda url=url: is_available(url), TIMEOUT_SECONDS)

    budget_path = f"/apis/policy/v1/namespaces/{NAMESPACE}/poddisruptionbudgets/{RELEASE}-coordinator"
    frozen_container = kubelet.containers[f"{RELEASE}-coordinator-0"]
    frozen_container.send_signal(signal.SIGSTOP)
    assert wait_until(
        lambda: control_plane.send_request("GET", budget_path)["status"]["currentHealthy"] == 2, TIMEOUT_SECONDS
    )
    assert not kubelet.evict_pod(f"{RELEASE}-coordinator-1")
    frozen_container.send_signal(signal.SIGCONT)
    assert wait_until(lambda: kubelet.evict_pod(f"{RELEASE}-coordinator-1"), TIMEOUT_SECONDS)
    release.wait_for_rollout()
    release.wait_for_rows(STATE_COUNTS, [("ALIVE", 6)])


def test_frontend_reads_connection_files_from_a_secret(release, tmp_path):
    directory = tmp_path / "connections"
    directory.mkdir()
    (directory / "pager.properties").write_text("url=http://127.0.0.1:7480/missing")
    release.control_plane.create_secret("webhooks", directory)
    release.apply_values(
        {f"{role}.replicas": 1 for role in MEMORY_MIB} | {"frontend.connectionSecrets.http": "webhooks"}
    )
    assert wait_until(lambda: release.run_sql("SELECT 1"), TIMEOUT_SECONDS)
    release.run_sql("CREATE TABLE numbers AS SELECT 1 AS number")
    release.run_sql("CREATE MATERIALIZED VIEW copies AS TABLE numbers")
    release.run_sql("CREATE SINK alerts FROM copies WITH (connector = 'http', connection = 'pager')")
    # The file names the frontend's own health server, which refuses a POST.
    release.wait_for_rows("SELECT state, last_error LIKE '%405%' FROM termflow.sinks", [("STOPPED", True)])
