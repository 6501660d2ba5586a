"""A leader resigns if its disk hangs between the sync of an entry and its application."""

from collections.abc import Callable
from pathlib import Path

import pytest

from harness import wait_until
from hung_disk_support import preload_hung_disk_library
from support.servers import LocalCluster


class NodeEnvironment:
    def __init__(self) -> None:
        self.environment: dict[str, str] = {}


@pytest.mark.parametrize("role", ["log", "coordinator"])
def test_leader_with_hung_commit_record_resigns(
    start_cluster: Callable[..., LocalCluster], tmp_path: Path, role: str
) -> None:
    nodes = NodeEnvironment()
    preload_hung_disk_library(nodes, tmp_path)
    cluster = start_cluster(workers=1, coordinators=3, log_servers=3, environment=nodes.environment)
    cluster.run_sql("CREATE TABLE events (id integer); CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM events")
    query = f"SELECT node_id FROM termflow.nodes WHERE is_leader AND role = '{role}'"
    leaders = wait_until(lambda: cluster.run_sql(query), 60)
    (commit_path,) = Path(cluster.get_node_directory(leaders[0][0])).resolve().rglob("committed")
    (tmp_path / "hung").symlink_to(commit_path)
    try:
        assert wait_until(lambda: cluster.run_sql(query) not in ([], leaders), 30)
        cluster.run_sql("INSERT INTO events VALUES (1); FLUSH")
        assert cluster.run_sql("TABLE total") == [(1,)]
    finally:
        (tmp_path / "hung").unlink()
