"""No size of a row or transaction keeps a source from replicating its other tables."""

from collections.abc import Callable

import pytest

from sources.database import LogicalServer, Replication
from support.servers import LocalCluster


@pytest.mark.cpu_load(3)
def test_large_rows(start_cluster: Callable[..., LocalCluster], server: LogicalServer) -> None:
    server.run_sql("""
        CREATE TABLE documents (id int PRIMARY KEY, status int, body text);
        INSERT INTO documents SELECT id, 0, repeat(md5(id::text), 8192) FROM generate_series(1, 300) id;
        CREATE TABLE other (id int PRIMARY KEY)""")
    cluster = start_cluster(workers=1, heap_options={"LOG": "-Xmx400m", "FRONTEND": "-Xmx200m"})
    replication = Replication(cluster, server)
    replication.create_source("documents", "other")
    # These changes are small, and the rows that they replace exceed the log's limit for a statement.
    for statement in ("UPDATE documents SET status = 1", "DELETE FROM documents WHERE id > 1"):
        server.run_sql(statement)
        replication.wait_until_equal("SELECT count(*), sum(status) FROM documents")

    server.run_sql("UPDATE documents SET body = repeat('x', 210 << 20); INSERT INTO other VALUES (1)")
    assert "has a row of" in replication.wait_for_table_stop("documents")
    replication.wait_for_rows("TABLE other", [(1,)])
    server.run_sql("UPDATE documents SET body = 'short'")
    replication.run_sql("ALTER TABLE documents RESUME")
    replication.wait_for_source("state = 'RUNNING' AND last_error IS NULL")
    replication.wait_until_equal("TABLE documents")
