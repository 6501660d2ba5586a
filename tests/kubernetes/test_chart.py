"""Installs the chart into a real API server. No pod runs."""

from harness import wait_until
from kubernetes.control_plane import APPS_PATH, CORE_PATH, RELEASE

INVALID_VALUES = [
    ({"coordinator.replicas": 2}, "/coordinator/replicas"),
    ({"log.replicas": 4}, "/log/replicas"),
    ({"worker.memoryMiB": "8Gi"}, "/worker/memoryMiB"),
    ({"worker.replica": 5}, "'replica' not allowed"),
    ({"frontend.connectionSecrets.mysql": "secret"}, "'mysql'"),
    ({"credentialsSecret": ""}, "/credentialsSecret"),
    ({"image.repository": ""}, "/image/repository"),
]


def test_api_server_admits_valid_values_and_helm_refuses_others(control_plane):
    for values, expected_error in INVALID_VALUES:
        assert expected_error in control_plane.apply_chart(values)
    assert "at most 40" in control_plane.apply_chart({}, release="a" * 41)
    assert control_plane.list_objects(f"{APPS_PATH}/statefulsets") == {}

    assert control_plane.apply_chart({}) == ""
    assert wait_until(lambda: len(control_plane.list_objects(f"{CORE_PATH}/pods")) == 11, 120)
    assert len(control_plane.list_objects(f"{CORE_PATH}/persistentvolumeclaims")) == 9
    for name, pod in control_plane.list_objects(f"{CORE_PATH}/pods").items():
        (secret,) = [volume["secret"] for volume in pod["spec"]["volumes"] if "secret" in volume]
        keys = {item["key"] for item in secret["items"]}
        assert "administrator.password" not in keys
        assert ("sql.key" in keys) == ("frontend" in name)

    for role in ("coordinator", "log"):
        assert "the installed cluster has 3" in control_plane.apply_chart({f"{role}.replicas": 5})
        assert control_plane.list_objects(f"{APPS_PATH}/statefulsets")[f"{RELEASE}-{role}"]["spec"]["replicas"] == 3

    java_options = '-Dtext="a: b" #c'
    optional_values = {
        "image.tag": "1.10",
        "image.pullSecrets": ["registry"],
        "requireSeparateMachines": False,
        "service.type": "LoadBalancer",
        "service.annotations": {"example.com/internal": "true"},
        "log.replicas": 6,
        "log.storageClass": "local",
        "worker.cpu": 0.5,
        "worker.memoryMiB": 1_000_000,
        "worker.drainTimeoutSeconds": 0,
        "worker.javaOptions": java_options,
        "worker.nodeSelector": {"pool": "workers"},
        "worker.tolerations": [{"key": "dedicated", "operator": "Exists"}],
        "frontend.allowPlaintextClients": True,
    }
    longest_release = "a" * 40
    assert control_plane.apply_chart(optional_values, release=longest_release) == ""
    assert wait_until(lambda: len(control_plane.list_objects(f"{CORE_PATH}/pods")) == 11 + 14, 120)
    worker = control_plane.list_objects(f"{CORE_PATH}/pods")[f"{longest_release}-worker-0"]["spec"]["containers"][0]
    assert worker["image"] == "example.invalid/termflow:1.10"
    assert {"--memory=1000000MB", "--drain-timeout=0"} <= set(worker["args"])
    assert {"name": "TERMFLOW_JAVA_OPTIONS", "value": java_options} in worker["env"]
