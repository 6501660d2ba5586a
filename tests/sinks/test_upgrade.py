"""The sinks of 4c728174 continue, and are verified from then on."""

from collections.abc import Callable
from pathlib import Path

import psycopg

from clients_support import KafkaBroker
from harness import wait_until
from sinks import test_postgres
from sinks.topics import TIMEOUT_SECONDS, TopicReader, create_sink, create_upsert, create_view, run_epochs
from support.servers import LocalCluster


def test_positions_of_the_fourth_release_continue(
    start_cluster: Callable[..., LocalCluster],
    fourth_release: Path,
    kafka: KafkaBroker,
    reader: TopicReader,
    postgres: psycopg.Connection,
) -> None:
    cluster = start_cluster(workers=1, release=fourth_release)
    create_view(cluster)
    cluster.run_sql("CREATE MATERIALIZED VIEW sites AS SELECT ST_Point(id * 0.1::float8, 0) AS site FROM t")
    postgres.execute(test_postgres.TARGET)
    topic = create_sink(cluster, kafka, reader, "key = 'id', partitions = 1")
    rounded = create_sink(cluster, kafka, reader, "key = 'site'", "sites")
    table = test_postgres.create_sink(cluster, postgres)

    def insert_row(row_id: int) -> None:
        run_epochs(cluster, f"INSERT INTO t VALUES ({row_id}, 0)")
        topic.check_pairs([create_upsert(index + 1, 0) for index in range(row_id)])
        assert test_postgres.read_target(table, postgres) == [(index + 1, 0) for index in range(row_id)]

    insert_row(1)
    cluster.restart()
    insert_row(2)
    rounded.wait_for_delivery()
    cluster.run_sql("CALL termflow.finalize_upgrade()")
    insert_row(3)
    assert "0.30000000000000004" in rounded.wait_for_stop()
    query = "SELECT 1 FROM termflow_sink_progress WHERE progress LIKE 'rows=3 %'"
    assert wait_until(lambda: postgres.execute(query).fetchall(), TIMEOUT_SECONDS)
    postgres.execute("TRUNCATE target")
    assert "0 rows instead of 3" in table.wait_for_stop()
