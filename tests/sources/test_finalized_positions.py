"""After finalize_upgrade, the tables of an earlier release have the checks of feature version 2."""

from collections.abc import Callable
from pathlib import Path

from sources.database import TIMEOUT_SECONDS, LogicalServer, Replication
from sources.test_continuity import HIDDEN_CHANGES
from support.servers import LocalCluster

TABLE_NAMES = ("rebuilt_key", "composite")
SWAP = "ALTER TABLE t RENAME a TO c; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME c TO b"


def insert_row(replication: Replication, row_id: int) -> None:
    replication.server.run_sql(f"INSERT INTO t VALUES ({row_id}, 0, 0)")
    replication.wait_until_equal("SELECT id, a FROM t ORDER BY id")


def test_hidden_changes_after_finalization_take_a_snapshot(
    start_cluster: Callable[..., LocalCluster], server: LogicalServer, fourth_release: Path
) -> None:
    for name in TABLE_NAMES:
        server.run_sql(HIDDEN_CHANGES[name][0].format(name))
    server.run_sql("CREATE TABLE t (id int PRIMARY KEY, a int, b int)")
    cluster = start_cluster(workers=1, release=fourth_release)
    replication = Replication(cluster, server)
    replication.create_source(*TABLE_NAMES, published="ALL TABLES")
    replication.run_sql("CREATE TABLE t (id int, a int) FROM pg TABLE 't'")
    insert_row(replication, 1)
    cluster.restart()
    insert_row(replication, 2)
    cluster.run_sql("CALL termflow.finalize_upgrade()", TIMEOUT_SECONDS)
    insert_row(replication, 3)

    server.run_sql(f"{SWAP}; INSERT INTO t VALUES (6, 2, 3); {SWAP}")
    replication.wait_for_rows("SELECT id FROM t WHERE id = 6", [(6,)])
    with server.exclude_sources():
        for name in TABLE_NAMES:
            server.run_sql(HIDDEN_CHANGES[name][1].format(name))
    server.run_sql("INSERT INTO t VALUES (7, 0, 0)")
    replication.wait_for_rows("SELECT id FROM t WHERE id = 7", [(7,)])

    query = "".join(f"SELECT '{name}', id, v::text FROM {name} UNION ALL " for name in TABLE_NAMES)
    query += "SELECT 't', id, a::text FROM t ORDER BY 1, 2"
    replication.wait_until_equal(query)
