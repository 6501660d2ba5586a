"""A table continues only on evidence that the stream has every change, and otherwise takes a new snapshot."""

import contextlib
import signal
import subprocess
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import wait_until
from sources.database import TIMEOUT_SECONDS, LogicalServer, Replication
from support.servers import LocalCluster

PLAIN = "CREATE TABLE {0} (id int PRIMARY KEY, v int); INSERT INTO {0} SELECT i, i FROM generate_series(1, 9) i"
UNLOGGED_LOAD = "ALTER TABLE {0} SET UNLOGGED; INSERT INTO {0} VALUES (20, '20'); ALTER TABLE {0} SET LOGGED"
ENUM = "CREATE TYPE {0}_type AS ENUM ('a');"


def define_table(column_type: str, value: str) -> str:
    return f"CREATE TABLE {{0}} (id int PRIMARY KEY, v {column_type}); INSERT INTO {{0}} VALUES (1, {value})"


# By table name: its definition, and then transactions that alter or hide its rows without a message.
HIDDEN_CHANGES = {
    "rewritten": (PLAIN, "ALTER TABLE {0} ALTER v TYPE int USING v * 10"),
    "rewritten_toast": (define_table("text", "'a'"), "ALTER TABLE {0} ALTER v TYPE text USING upper(v)"),
    "unlogged": (PLAIN, UNLOGGED_LOAD),
    "unlogged_toast": (define_table("text", "'a'"), UNLOGGED_LOAD),
    "truncated_unlogged": (PLAIN, f"TRUNCATE {{0}}; {UNLOGGED_LOAD}"),
    "rebuilt_key": (
        f"{PLAIN}; ALTER TABLE {{0}} REPLICA IDENTITY FULL",
        "ALTER TABLE {0} DROP CONSTRAINT {0}_pkey; UPDATE {0} SET id = id + 1; ALTER TABLE {0} ADD PRIMARY KEY (id)",
    ),
    "composite": (
        "CREATE TYPE {0}_type AS (a int, b int);" + define_table("{0}_type", "(1, 2)"),
        "ALTER TYPE {0}_type DROP ATTRIBUTE a, ADD ATTRIBUTE c int",
    ),
    "label": (ENUM + define_table("{0}_type", "'a'"), "ALTER TYPE {0}_type RENAME VALUE 'a' TO 'b'"),
    "nested_label": (
        ENUM
        + "CREATE TYPE {0}_range AS RANGE (subtype = {0}_type); CREATE TYPE {0}_pair AS (a {0}_range);"
        + define_table("{0}_pair[]", "ARRAY[ROW({0}_range('a', NULL))::{0}_pair]"),
        "ALTER TYPE {0}_type RENAME VALUE 'a' TO 'b'",
    ),
    "new_label": (
        ENUM + define_table("{0}_type", "'a'"),
        "ALTER TYPE {0}_type ADD VALUE 'b'",
        "INSERT INTO {0} VALUES (2, 'b')",
        "ALTER TYPE {0}_type RENAME VALUE 'b' TO 'c'",
    ),
    "restored_label": (
        ENUM + define_table("{0}_type", "'a'"),
        "ALTER TYPE {0}_type RENAME VALUE 'a' TO 'b'",
        "INSERT INTO {0} VALUES (2, 'b')",
        "ALTER TYPE {0}_type RENAME VALUE 'b' TO 'a'",
    ),
    "object_name": (
        "CREATE SCHEMA {0}_a;" + define_table("regnamespace", "'{0}_a'"),
        "ALTER SCHEMA {0}_a RENAME TO {0}_b",
    ),
}


def wait_until_replicated(replication: Replication, query: str) -> None:
    replication.wait_until_equal(query)
    replication.wait_for_source("state = 'RUNNING' AND last_error IS NULL")


def prevent_snapshots(server: LogicalServer) -> None:
    """Takes every free slot."""
    assert wait_until(lambda: len(server.run_sql("TABLE pg_replication_slots")) == 1, TIMEOUT_SECONDS)
    server.run_sql("""
        SELECT pg_create_physical_replication_slot('filler_' || i)
        FROM generate_series(2, current_setting('max_replication_slots')::int) i""")


def test_hidden_changes_take_a_snapshot(replication: Replication) -> None:
    server = replication.server
    for name, (definition, *_) in HIDDEN_CHANGES.items():
        server.run_sql(definition.format(name))
    replication.create_source(*HIDDEN_CHANGES, published="ALL TABLES")
    with server.exclude_sources():
        for name, (_, *transactions) in HIDDEN_CHANGES.items():
            for transaction in transactions:
                server.run_sql(transaction.format(name))
    query = " UNION ALL ".join(f"SELECT '{name}', id, v::text FROM {name}" for name in HIDDEN_CHANGES)
    wait_until_replicated(replication, f"{query} ORDER BY 1, 2")


def test_names_exchanged_with_unreplicated_column(replication: Replication) -> None:
    swap = "ALTER TABLE t RENAME a TO c; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME c TO b"
    replication.server.run_sql("CREATE TABLE t (id int PRIMARY KEY, a int, b int); INSERT INTO t VALUES (0, 0, 0)")
    replication.create_source(published="ALL TABLES")
    replication.run_sql("CREATE TABLE t (id int, a int) FROM pg TABLE 't'")
    replication.wait_until_equal("SELECT id, a FROM t")
    replication.server.run_sql(f"{swap}; INSERT INTO t VALUES (1, 2, 3); {swap}")
    wait_until_replicated(replication, "SELECT id, a FROM t ORDER BY id")


def test_detached_ancestor(replication: Replication) -> None:
    replication.server.run_sql("""
        CREATE TABLE root (id int PRIMARY KEY) PARTITION BY LIST (id);
        CREATE TABLE middle PARTITION OF root DEFAULT PARTITION BY LIST (id);
        CREATE TABLE leaf PARTITION OF middle DEFAULT""")
    replication.create_source("leaf", published="TABLE root")
    replication.server.run_sql("""
        ALTER TABLE root DETACH PARTITION middle; INSERT INTO leaf VALUES (1);
        ALTER TABLE root ATTACH PARTITION middle DEFAULT""")
    wait_until_replicated(replication, "TABLE leaf")


def test_temporary_partition_published_as_its_root(replication: Replication) -> None:
    replication.server.run_sql(f"{PLAIN.format('t')}; CREATE TABLE root (LIKE t INCLUDING ALL) PARTITION BY LIST (id)")
    replication.create_source("t", published="ALL TABLES WITH (publish_via_partition_root)")
    with replication.server.exclude_sources():
        for statement in ("ATTACH PARTITION t DEFAULT; UPDATE t SET v = 0", "DETACH PARTITION t"):
            replication.server.run_sql(f"ALTER TABLE root {statement}")
    wait_until_replicated(replication, "TABLE t ORDER BY id")


def test_maintenance_needs_no_snapshot(replication: Replication) -> None:
    server = replication.server
    server.run_sql(f"""
        {PLAIN.format("listed")}; CREATE SCHEMA s; {define_table("text", "'a'").format("s.toasted")};
        ALTER TABLE s.toasted ADD n int DEFAULT 1""")
    replication.create_source("listed", published="TABLE listed, TABLES IN SCHEMA s")
    replication.run_sql("CREATE TABLE toasted FROM pg TABLE 's.toasted'")
    replication.wait_for_rows("SELECT id FROM toasted", [(1,)])
    prevent_snapshots(server)
    statements = ("VACUUM FULL {}", "TRUNCATE {}", "REINDEX TABLE CONCURRENTLY {}", "ALTER TABLE {} ADD x int")
    for row_id, statement in enumerate((*statements, "ALTER TABLE {} ALTER v SET DEFAULT '1'"), 100):
        for name in ("listed", "s.toasted"):
            server.run_sql(statement.format(name))
            server.run_sql(f"INSERT INTO {name} VALUES ({row_id})")
        replication.wait_for_rows("SELECT max(l.id), max(t.id) FROM listed l, toasted t", [(row_id, row_id)])
    server.stop_server("immediate")
    server.start_server()
    server.run_sql("UPDATE listed SET v = 5")
    wait_until_replicated(replication, "SELECT id, v FROM listed ORDER BY id")


def test_new_label_needs_no_snapshot(replication: Replication) -> None:
    server = replication.server
    server.run_sql((ENUM + define_table("{0}_type", "'a'")).format("t"))
    replication.create_source("t")
    prevent_snapshots(server)
    server.run_sql("ALTER TYPE t_type ADD VALUE 'b ü'")
    # One commit finds the label, and a later one reaches the position at which it was found.
    for row_id, label in enumerate(("a", "a", "a", "b ü"), 2):
        server.run_sql(f"INSERT INTO t VALUES ({row_id}, '{label}')")
        replication.wait_until_equal("SELECT id, v::text FROM t ORDER BY id")


def test_snapshot_follows_renamed_table_and_keeps_byte_order_mark(replication: Replication) -> None:
    server = replication.server
    server.run_sql("CREATE TABLE t (code text PRIMARY KEY, n int); INSERT INTO t VALUES (chr(65279) || 'a', 1)")
    replication.create_source("t")
    assert replication.run_sql("TABLE t") == [("\ufeffa", 1)]
    server.run_sql("ALTER TABLE t RENAME TO u; ALTER TABLE u ALTER n TYPE int USING 2")
    replication.wait_for_rows("TABLE t", [("\ufeffa", 2)])


@pytest.mark.parametrize("has_lost_writes", [False, True])
def test_restored_server_stops_the_source(replication: Replication, has_lost_writes: bool) -> None:
    server = replication.server
    server.run_sql(f"{PLAIN.format('t')}; CREATE TABLE unpublished (n int)")
    replication.create_source("t")
    server.stop_server("fast")
    server.copy_files()
    server.start_server()
    server.run_sql("INSERT INTO unpublished SELECT generate_series(1, 1000)")
    if has_lost_writes:
        server.run_sql("UPDATE t SET v = 0")
    ((lsn,),) = server.run_sql("SELECT pg_current_wal_lsn()")
    query = f"SELECT 1 FROM pg_replication_slots WHERE confirmed_flush_lsn >= '{lsn}'"
    assert wait_until(lambda: server.run_sql(query), TIMEOUT_SECONDS)
    server.stop_server("fast")
    server.restore_files()
    server.start_server(accepts_sources=False)
    if not has_lost_writes:
        server.run_sql("UPDATE t SET v = -1")
    server.run_sql("INSERT INTO unpublished SELECT generate_series(1, 100000)")
    server.restart_server()
    replication.wait_for_source("state = 'STOPPED' AND last_error LIKE '%older copy%'")
    replication.run_sql("ALTER SOURCE pg RESUME")
    wait_until_replicated(replication, "TABLE t ORDER BY id")


@pytest.mark.parametrize("keeps_slots", [False, True])
def test_failover_to_current_standby(replication: Replication, keeps_slots: bool) -> None:
    server = replication.server
    server.run_sql(PLAIN.format("t"))
    replication.create_source("t")
    replication.run_sql("CREATE MATERIALIZED VIEW total AS SELECT sum(v) FROM t")
    for value in (1, 2):
        server.restart_server(accepts_sources=False)
        server.run_sql(f"UPDATE t SET v = {value}")
        server.stop_server("fast")
        server.promote_standby(keeps_slots)
        server.run_sql(f"INSERT INTO t VALUES ({-value}, 100)")
        replication.wait_for_rows("TABLE total", server.run_sql("SELECT sum(v) FROM t"))
    wait_until_replicated(replication, "TABLE t ORDER BY id")


def require_standby(server: LogicalServer, name: str) -> None:
    server.run_sql(f"ALTER SYSTEM SET synchronous_standby_names = '{name}'")
    server.run_sql("SELECT pg_reload_conf()")
    query = "SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync'"
    assert wait_until(lambda: server.run_sql(query), TIMEOUT_SECONDS)


@contextlib.contextmanager
def start_standby(server: LogicalServer, directory: Path) -> Iterator[subprocess.Popen[bytes]]:
    address = f"host=127.0.0.1 port={server.port} user=termflow"
    with subprocess.Popen(
        [f"{server.bin_directory}/pg_receivewal", "--synchronous", "-D", directory, "-d", address]
    ) as standby:
        try:
            require_standby(server, "pg_receivewal")
            yield standby
        finally:
            standby.kill()


def test_migration_that_waits_for_a_standby(replication: Replication, tmp_path: Path) -> None:
    server = replication.server
    server.run_sql(f"{PLAIN.format('a')}; {PLAIN.format('b')}")
    replication.create_source("a", "b")
    with server.connect() as writer, ThreadPoolExecutor() as executor, start_standby(server, tmp_path) as standby:
        standby.send_signal(signal.SIGSTOP)
        try:
            writer.execute("BEGIN; ALTER TABLE a ALTER v TYPE bigint USING v * 2; UPDATE b SET v = v * 2")
            ((lsn,),) = server.run_sql("SELECT pg_current_wal_insert_lsn()")
            executor.submit(writer.execute, "COMMIT")
            query = f"SELECT 1 FROM pg_replication_slots WHERE confirmed_flush_lsn > '{lsn}'"
            assert wait_until(lambda: server.run_sql(query), TIMEOUT_SECONDS)
            # The next session has not decoded the transaction.
            pid_query = "SELECT active_pid FROM pg_replication_slots WHERE active"
            pids = server.run_sql(pid_query)
            server.run_sql(f"SELECT pg_terminate_backend({pids[0][0]})")
            assert wait_until(lambda: server.run_sql(pid_query) not in ([], pids), TIMEOUT_SECONDS)
        finally:
            standby.send_signal(signal.SIGCONT)
        replication.wait_for_table_stop("a")
    assert replication.run_sql("SELECT sum(a.v), sum(b.v) FROM a JOIN b USING (id)") == [(45, 45)]


def test_source_as_synchronous_standby(replication: Replication) -> None:
    replication.server.run_sql(PLAIN.format("t"))
    replication.create_source("t")
    require_standby(replication.server, "*")
    with replication.server.connect() as writer:
        writer.execute("BEGIN; CREATE TABLE unpublished (n int)")
        replication.run_sql("CREATE TABLE copy FROM pg TABLE 't'")
        query = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'transactionid'"
        assert wait_until(lambda: replication.server.run_sql(query), TIMEOUT_SECONDS)
        # The snapshot waits for this commit, which waits for the source.
        writer.execute("COMMIT")
    replication.server.run_sql("UPDATE t SET v = 1")
    replication.wait_for_rows("SELECT sum(t.v + copy.v) FROM t JOIN copy USING (id)", [(18,)])


def test_commits_go_on_during_a_snapshot(replication: Replication, tmp_path: Path) -> None:
    server = replication.server
    server.run_sql(f"{PLAIN.format('a')}; {PLAIN.format('b')}")
    replication.create_source("a", published="TABLE a, b")
    with start_standby(server, tmp_path), server.connect() as writer:
        require_standby(server, "*")
        writer.execute("BEGIN; SELECT txid_current()")
        replication.run_sql("CREATE TABLE b FROM pg TABLE 'b'")
        # PostgreSQL chooses among the streams that report a flushed position.
        query = """SELECT application_name, flush_lsn IS NULL FROM pg_stat_replication
            WHERE write_lsn IS NOT NULL ORDER BY 1"""
        expected = [("pg_receivewal", False), ("termflow", True)]
        assert wait_until(lambda: server.run_sql(query) == expected, TIMEOUT_SECONDS)
        writer.execute("UPDATE b SET v = 0; COMMIT")
        replication.wait_for_rows("SELECT sum(v) FROM b", [(0,)])


def test_undecodable_value_stops_only_its_table_after_resume(replication: Replication) -> None:
    server = replication.server
    server.run_sql(f"""{PLAIN.format("other")}; {define_table("text", "'a'").format("t")};
        CREATE FUNCTION to_text(bytea) RETURNS text LANGUAGE internal AS 'byteasend';
        UPDATE pg_database SET encoding = pg_char_to_encoding('SQL_ASCII') WHERE datname = 'termflow'""")
    replication.create_source("t", "other")
    server.run_sql(r"INSERT INTO t VALUES (2, to_text('\xff')); UPDATE other SET v = 0")
    replication.wait_for_source("state = 'STOPPED' AND last_error LIKE '%cannot be decoded%UTF8%'")
    replication.run_sql("ALTER SOURCE pg RESUME")
    replication.wait_for_rows("SELECT sum(v) FROM other", [(0,)])
    assert "UTF8" in replication.wait_for_table_stop("t")


def test_positions_of_fourth_release_continue(
    start_cluster: Callable[..., LocalCluster], server: LogicalServer, fourth_release: Path
) -> None:
    server.run_sql(f"CREATE TABLE events (n int); {ENUM.format('t')} {define_table('t_type', 'NULL').format('t')}")
    cluster = start_cluster(workers=1, release=fourth_release)
    replication = Replication(cluster, server)
    replication.create_source("events", "t", published="ALL TABLES")
    server.run_sql("INSERT INTO events VALUES (1); INSERT INTO t VALUES (2, 'a')")
    replication.wait_until_equal("TABLE events")
    with server.exclude_sources():
        server.run_sql("INSERT INTO events VALUES (1)")
        prevent_snapshots(server)
        cluster.restart()
    wait_until_replicated(replication, "TABLE events")
    cluster.run_sql("CALL termflow.finalize_upgrade()", TIMEOUT_SECONDS)
    with server.exclude_sources():
        server.run_sql("INSERT INTO events VALUES (1); UPDATE t SET v = 'a'")
    wait_until_replicated(replication, "SELECT id, v::text FROM t, events ORDER BY id")
