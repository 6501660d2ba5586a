"""A view whose source delivers nothing reports its staleness and the cause, and holds up no FLUSH or read."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import wait_until
from sources.database import TIMEOUT_SECONDS, LogicalServer, Replication
from support.servers import LocalCluster

VIEWS = ("joined", "dependent")


def create_views(replication: Replication) -> None:
    replication.server.run_sql("""
        CREATE TABLE a (id int PRIMARY KEY, n int); CREATE TABLE b (LIKE a INCLUDING ALL);
        INSERT INTO a VALUES (1, 1); INSERT INTO b VALUES (1, 1)""")
    replication.create_source("a", "b")
    replication.run_sql("""
        CREATE MATERIALIZED VIEW joined AS SELECT a.n + b.n AS n FROM a, b;
        CREATE MATERIALIZED VIEW dependent AS SELECT n FROM joined;
        CREATE MATERIALIZED VIEW of_b AS SELECT n FROM b""")


def stop_table(replication: Replication) -> None:
    replication.server.run_sql("ALTER TABLE a ALTER n TYPE smallint; UPDATE b SET n = 5")
    replication.wait_for_table_stop("a")
    replication.wait_for_rows("TABLE of_b", [(5,)])


def check_views_are_stale(replication: Replication, cause: str, min_staleness_ms: int) -> None:
    for relation in (*VIEWS, "a"):
        with replication.cluster.connect() as reader:
            warnings: list[str] = []
            reader.add_notice_handler(lambda notice, sink=warnings: sink.append(notice.message_primary))
            reader.execute(f"TABLE {relation}")
            assert cause in "".join(warnings), relation
    replication.wait_for_rows(
        f"""SELECT count(*) FROM termflow.views
            WHERE view_name IN {VIEWS} AND last_error LIKE '%{cause}%' AND staleness_ms > {min_staleness_ms}""",
        [(len(VIEWS),)],
    )


def wait_until_fresh(replication: Replication, expected_sum: int) -> None:
    replication.wait_for_rows("TABLE dependent", [(expected_sum,)])
    replication.wait_for_rows("SELECT 1 FROM termflow.views WHERE last_error IS NOT NULL OR staleness_ms > 2000", [])


def test_stopped_and_resuming_table(replication: Replication, connection: psycopg.Connection) -> None:
    create_views(replication)
    stop_table(replication)
    check_views_are_stale(replication, "is stopped", 2000)
    replication.run_sql("CREATE MATERIALIZED VIEW late AS SELECT a.n + b.n AS n FROM a, b")
    connection.execute(f"SET statement_timeout = '{TIMEOUT_SECONDS}s'; FLUSH")
    assert connection.execute("SELECT * FROM joined, dependent, late").fetchall() == [(2, 2, 2)]
    connection.execute("SET termflow.fail_suspended_reads = on")
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="is stopped"):
        connection.execute("TABLE joined")
    with replication.server.connect() as writer:
        # The snapshot waits for this transaction.
        writer.execute("BEGIN; SELECT txid_current()")
        replication.run_sql("ALTER TABLE a RESUME")
        check_views_are_stale(replication, "waiting for a new snapshot", 3000)
        query = "SELECT last_error, staleness_ms < 2000 FROM termflow.views WHERE view_name = 'of_b'"
        replication.wait_for_rows(query, [(None, True)])
    wait_until_fresh(replication, 6)
    assert connection.execute("TABLE joined").fetchall() == [(6,)]


def test_outage_stays_visible_after_a_restart(
    start_cluster: Callable[..., LocalCluster], server: LogicalServer
) -> None:
    cluster = start_cluster(workers=1)
    replication = Replication(cluster, server)
    create_views(replication)
    server.run_sql("UPDATE a SET n = 2")
    wait_until_fresh(replication, 3)
    with server.exclude_sources():
        server.run_sql("UPDATE a SET n = 3")
        replication.wait_for_source("state = 'FAILING'")
        check_views_are_stale(replication, "is failing", 3000)
        query = "SELECT staleness_ms FROM termflow.views WHERE view_name = 'joined'"
        ((staleness_ms,),) = replication.run_sql(query)
        cluster.restart()
        assert replication.run_sql(query)[0][0] >= staleness_ms
    wait_until_fresh(replication, 4)


def test_flush_skips_view_without_snapshot(replication: Replication) -> None:
    create_views(replication)
    with ThreadPoolExecutor() as executor, replication.server.connect() as writer:
        writer.execute("BEGIN; SELECT txid_current()")
        replication.run_sql("CREATE TABLE c FROM pg TABLE 'b'")
        creation = executor.submit(replication.run_sql, "CREATE MATERIALIZED VIEW of_c AS SELECT n FROM c")
        replication.wait_for_rows("SELECT count(*) FROM termflow.views", [(4,)])
        assert replication.cluster.try_sql("FLUSH", TIMEOUT_SECONDS / 2) == "FLUSH"
        assert not creation.done()
    creation.result()
    assert replication.run_sql("TABLE of_c") == [(1,)]


@pytest.mark.cpu_load(3)
@pytest.mark.disk_heavy(gigabytes=1)
def test_stopped_table_does_not_fill_the_log(start_cluster: Callable[..., LocalCluster], server: LogicalServer) -> None:
    server.run_sql("""
        CREATE TABLE a (id int PRIMARY KEY, n int); INSERT INTO a VALUES (1, 1);
        CREATE TABLE b (id int PRIMARY KEY, n int, note text); ALTER TABLE b ALTER note SET STORAGE PLAIN;
        INSERT INTO b SELECT generate_series(1, 5000), 0, ''""")
    replication = Replication(start_cluster(workers=1, arguments=["--disk", "log=1GB"]), server)
    replication.create_source("a", "b")
    replication.run_sql("CREATE MATERIALIZED VIEW joined AS SELECT sum(a.n + b.n) FROM a JOIN b USING (id)")
    server.run_sql("ALTER TABLE a ALTER n TYPE smallint")
    for number in range(1, 31):
        server.run_sql(f"""UPDATE b SET n = {number},
            note = (SELECT string_agg(md5(random()::text || id || i), '') FROM generate_series(1, 60) i)""")
        server.run_sql("VACUUM b")
        query = f"SELECT 1 FROM b WHERE id = 1 AND n = {number}"
        assert wait_until(lambda query=query: replication.run_sql(query), TIMEOUT_SECONDS, 0.05)
