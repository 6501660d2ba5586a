"""The fixtures of the end-to-end tests. tests/README.md describes them."""

import contextlib
import itertools
import os
import re
import shutil
import tempfile
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import psycopg
import pytest

from clients_support import KafkaBroker, PostgresServer
from harness import connect_to_port
from history_support import NodeCluster
from support.servers import LocalCluster

# All ports are below the range that the kernel assigns to outgoing connections.
SHARED_CLUSTER_PORT = 25000
SHARED_BROKER_PORT = 25100
SHARED_POSTGRES_PORT = 25200
LOGICAL_POSTGRES_PORT = 25250
FIRST_PRIVATE_PORT = 26000
PORTS_PER_SERVER = 100


@pytest.fixture
def output_directory(request: pytest.FixtureRequest) -> Path:
    """The directory for the logs of this test."""
    directory = request.config.rootpath / "target/tests" / re.sub(r"[^\w.-]+", "_", request.node.nodeid)[:200]
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    print(f"The logs are in {directory}")
    return directory


def copy_logs(cluster: LocalCluster | NodeCluster, output_directory: Path) -> None:
    directory = Path(cluster.directory)
    if (directory / "logs").exists():
        shutil.copytree(directory / "logs", output_directory / directory.name, dirs_exist_ok=True)


@pytest.fixture(scope="session")
def shared_clusters() -> Iterator[dict[int, LocalCluster]]:
    """The running shared clusters, by worker count."""
    clusters: dict[int, LocalCluster] = {}
    yield clusters
    for cluster in clusters.values():
        cluster.__exit__()


@pytest.fixture
def worker_count() -> int:
    """The workers of the shared cluster. A module can override this fixture, and a test can parametrize it."""
    return 2


@pytest.fixture
def cluster(
    shared_clusters: dict[int, LocalCluster], worker_count: int, output_directory: Path
) -> Iterator[LocalCluster]:
    """The shared cluster, without relations or roles. A test that damages it fails, and the next gets a new one."""
    if worker_count not in shared_clusters:
        port = SHARED_CLUSTER_PORT + 10 * worker_count
        shared_clusters[worker_count] = LocalCluster(f"shared-{port}", port, workers=worker_count).__enter__()
    shared_cluster = shared_clusters[worker_count]
    yield shared_cluster
    copy_logs(shared_cluster, output_directory)
    try:
        if exited_nodes := shared_cluster.list_exited_nodes():
            raise RuntimeError(f"nodes of the shared cluster have exited: {exited_nodes}")
        shared_cluster.drop_all_objects()
    except BaseException:
        shared_clusters.pop(worker_count).__exit__()
        raise


@pytest.fixture
def connection(cluster: LocalCluster) -> Iterator[psycopg.Connection]:
    """An autocommit connection to the shared cluster."""
    with contextlib.closing(cluster.connect()) as opened_connection:
        yield opened_connection


@pytest.fixture
def private_ports() -> Iterator[int]:
    return itertools.count(FIRST_PRIVATE_PORT, PORTS_PER_SERVER)


@pytest.fixture
def exit_stack() -> Iterator[contextlib.ExitStack]:
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def start_cluster(
    private_ports: Iterator[int], exit_stack: contextlib.ExitStack, output_directory: Path
) -> Callable[..., LocalCluster]:
    """Starts a cluster of the test's own, with the options of LocalCluster and these environment variables."""

    def start_local_cluster(
        workers: int = 2, environment: dict[str, str] | None = None, **options: Any
    ) -> LocalCluster:
        port = next(private_ports)
        new_cluster = LocalCluster(f"cluster-{port}", port, workers=workers, **options)
        new_cluster.environment.update(environment or {})
        exit_stack.callback(copy_logs, new_cluster, output_directory)  # A failed start leaves its logs.
        exit_stack.enter_context(new_cluster)
        exit_stack.callback(copy_logs, new_cluster, output_directory)
        return new_cluster

    return start_local_cluster


@pytest.fixture
def start_network_cluster(
    private_ports: Iterator[int], exit_stack: contextlib.ExitStack, output_directory: Path
) -> Callable[..., NodeCluster]:
    """Starts a replicated cluster whose links can fail, with the options of history_support.NodeCluster."""

    def start_node_cluster(**options: Any) -> NodeCluster:
        directory = exit_stack.enter_context(tempfile.TemporaryDirectory(prefix="network-cluster-"))
        new_cluster = NodeCluster(directory, next(private_ports), **options)
        exit_stack.callback(copy_logs, new_cluster, output_directory)
        new_cluster.install_firewall()
        exit_stack.enter_context(new_cluster)
        return new_cluster

    return start_node_cluster


@pytest.fixture(scope="session")
def kafka() -> Iterator[KafkaBroker]:
    """The shared broker."""
    with KafkaBroker(SHARED_BROKER_PORT) as broker:
        yield broker


@pytest.fixture
def create_topic(kafka: KafkaBroker) -> Callable[..., str]:
    """Creates a topic on the shared broker, and returns its unique name."""

    def create_unique_topic(partition_count: int = 1) -> str:
        name = f"topic_{uuid.uuid4().hex}"
        kafka.run_command("create", name, partition_count)
        return name

    return create_unique_topic


@pytest.fixture
def start_kafka(private_ports: Iterator[int], exit_stack: contextlib.ExitStack) -> Callable[[], KafkaBroker]:
    """Starts a broker of the test's own."""
    return lambda: exit_stack.enter_context(KafkaBroker(next(private_ports)))


@pytest.fixture(scope="session")
def postgres_server() -> Iterator[PostgresServer]:
    with PostgresServer(SHARED_POSTGRES_PORT) as server:
        yield server


@pytest.fixture
def postgres(postgres_server: PostgresServer) -> Iterator[psycopg.Connection]:
    """An autocommit connection to an empty database of the shared PostgreSQL server."""
    port = postgres_server.port
    with psycopg.connect(host="127.0.0.1", port=port, user="termflow", dbname="postgres", autocommit=True) as admin:
        admin.execute("DROP DATABASE termflow WITH (FORCE)")
        admin.execute("CREATE DATABASE termflow")
    with contextlib.closing(connect_to_port(port)) as opened_connection:
        yield opened_connection


def get_release(variable_name: str) -> Path:
    if variable_name not in os.environ:
        raise RuntimeError(f"{variable_name} must name a built checkout of the release; tests/run creates one")
    return Path(os.environ[variable_name])


@pytest.fixture(scope="session")
def first_release() -> Path:
    return get_release("TERMFLOW_FIRST_RELEASE")


@pytest.fixture(scope="session")
def second_release() -> Path:
    return get_release("TERMFLOW_SECOND_RELEASE")


@pytest.fixture(scope="session")
def third_release() -> Path:
    return get_release("TERMFLOW_THIRD_RELEASE")


@pytest.fixture(scope="session")
def fourth_release() -> Path:
    return get_release("TERMFLOW_FOURTH_RELEASE")
