"""A sink delivers no row that a read would refuse."""

from collections.abc import Callable
from pathlib import Path

from clients_support import KafkaBroker
from harness import wait_until
from sinks.topics import Sink, TopicReader, create_name, create_sink, format_definition, run_epochs
from support.servers import LocalCluster

QUERY = "SELECT a AS x, a AS y, count(*) AS c FROM t GROUP BY GROUPING SETS ((x), (y))"


def test_sink_waits_until_its_view_is_exact(
    start_cluster: Callable[..., LocalCluster], third_release: Path, kafka: KafkaBroker, reader: TopicReader
) -> None:
    cluster = start_cluster(workers=1, release=third_release)
    cluster.run_sql("CREATE TABLE t (a int) WITH (retention = '1 second'); CREATE TABLE u (x int, y int, c bigint)")
    cluster.run_sql(f"CREATE MATERIALIZED VIEW old AS {QUERY}")
    run_epochs(cluster, "INSERT INTO t VALUES (65)", "INSERT INTO u VALUES (1, 1, 1)")
    assert wait_until(lambda: cluster.run_sql("TABLE t") == [], 60)
    cluster.restart()

    new = Sink(cluster, create_name(), reader)
    definition = format_definition(new.name, kafka, "envelope = 'append'", "d")
    cluster.run_sql(f"CREATE MATERIALIZED VIEW d AS TABLE old; {definition}")
    cluster.run_sql("CREATE MATERIALIZED VIEW v AS TABLE u")
    replaced = create_sink(cluster, kafka, reader, "envelope = 'append'")
    replaced.wait_for_delivery()
    cluster.run_sql("CREATE OR REPLACE MATERIALIZED VIEW v WITH (allow_removed_rows = true) AS TABLE old")
    for sink, view in ((new, "d"), (replaced, "v")):
        sink.wait_for_status("state = 'FAILING' AND last_error LIKE 'rows can be wrong%'")
        cluster.run_sql(f"CREATE OR REPLACE MATERIALIZED VIEW {view} AS SELECT x + 1 AS x, y, c FROM u")
    new.check_pairs([(None, {"x": 2, "y": 1, "c": 1})])
    replaced.check_pairs([(None, {"x": x, "y": 1, "c": 1}) for x in (1, 2)])
