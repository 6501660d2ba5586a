from collections.abc import Iterator

import pytest

from sources.database import LogicalServer, Replication
from support.fixtures import LOGICAL_POSTGRES_PORT
from support.servers import LocalCluster


@pytest.fixture
def server() -> Iterator[LogicalServer]:
    """A PostgreSQL server of the test's own."""
    with LogicalServer(LOGICAL_POSTGRES_PORT) as started_server:
        yield started_server


@pytest.fixture
def replication(cluster: LocalCluster, server: LogicalServer) -> Iterator[Replication]:
    """Connects the shared cluster to the server, and drops the sources at the end."""
    yield Replication(cluster, server)
    for (name,) in cluster.run_sql("SELECT source_name FROM termflow.sources"):
        cluster.run_sql(f"DROP SOURCE {name} CASCADE")
