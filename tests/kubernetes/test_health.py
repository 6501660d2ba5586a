"""The health checks of every role, and names whose address changes."""

import signal

import pytest

from kubernetes.nodes import TIMEOUT_SECONDS

UNREGISTERED = "the node has no session with a coordinator leader"


def test_nodes_stay_live_but_are_not_ready_without_a_coordinator(nodes):
    nodes.start_cluster(worker_count=1)
    others = [nodes[node_id] for node_id in ("log-0", "worker-0", "frontend-0")]
    nodes["coordinator-0"].process.send_signal(signal.SIGSTOP)
    for node in others:
        node.wait_for_response("/readyz", 503, UNREGISTERED)
        node.wait_for_response("/healthz", 200, "ok")
        node.wait_for_response("/metrics", 404, "not found")
    nodes["coordinator-0"].process.send_signal(signal.SIGCONT)
    for node in others:
        node.wait_until_ready()


def test_log_server_is_not_ready_before_its_group_has_formed(nodes):
    options = {"log-servers": ",".join(f"127.0.0.1:{nodes.get_port(index)}" for index in (1, 2, 3))}
    nodes.start_node("coordinator-0")
    first_server = nodes.start_node("log-0", options)
    first_server.wait_for_response("/readyz", 503, "the node has not caught up with its group")
    first_server.wait_for_response("/healthz", 200, "ok")
    for server in [first_server, nodes.start_node("log-1", options), nodes.start_node("log-2", options)]:
        server.wait_until_ready()


def test_coordinator_is_found_at_a_new_address_and_while_lookups_fail(nodes):
    nodes.coordinator_host = "leader.test"
    nodes.hosts_path.write_text("127.0.0.1 localhost\n127.0.0.2 leader.test\n")
    nodes.start_cluster(1, {"listen": f"127.0.0.2:{nodes.first_port}", "advertise-host": "leader.test"})
    coordinator, worker = nodes["coordinator-0"], nodes["worker-0"]
    for hosts_entry in ("127.0.0.3 leader.test\n", ""):
        coordinator.stop_process()
        worker.wait_for_response("/readyz", 503, UNREGISTERED)
        nodes.hosts_path.write_text("127.0.0.1 localhost\n" + hosts_entry)
        coordinator.options["listen"] = f"127.0.0.3:{nodes.first_port}"
        coordinator.start_process()
        for node_id in ("log-0", "worker-0", "frontend-0"):
            nodes[node_id].wait_until_ready()


@pytest.mark.parametrize(
    ("options", "expected_error"),
    [
        ({"drain-timeout": -1}, "--drain-timeout is -1"),
        ({"health-listen": "7480"}, "is not HOST:PORT"),
        ({"health-listen": "0.0.0.0:7480"}, "the node has no credentials"),
        ({"health-listen": "127.0.0.1:7480", "listen": "127.0.0.1:7480"}, "cannot listen on --health-listen"),
    ],
)
def test_invalid_option_stops_the_node(nodes, options, expected_error):
    worker = nodes.start_node("worker-0", {"drain-timeout": 3600} | options)
    assert worker.process.wait(TIMEOUT_SECONDS) != 0
    assert expected_error in worker.log_path.read_text()
    assert "draining" not in worker.log_path.read_text()
