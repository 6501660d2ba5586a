"""What a source cannot follow stops it visibly, and one statement continues it without dropping its views."""

import subprocess
from pathlib import Path

import pytest

from harness import wait_until
from sources.database import TIMEOUT_SECONDS, Replication

VIEWS = ("of_a", "joined", "layered")
SWAP_NAMES = "ALTER TABLE a RENAME n TO k; ALTER TABLE a RENAME o TO n; ALTER TABLE a RENAME k TO o"


def create_views(replication: Replication) -> None:
    replication.server.run_sql("""
        CREATE TYPE mood AS ENUM ('calm');
        CREATE TABLE a (id int PRIMARY KEY, n int, m mood DEFAULT 'calm', x numeric, o int DEFAULT 0);
        CREATE TABLE b (id int PRIMARY KEY, n int); INSERT INTO a VALUES (1, 1); INSERT INTO b VALUES (1, 1)""")
    replication.create_source("a", "b")
    replication.run_sql("""
        CREATE MATERIALIZED VIEW of_a AS SELECT sum(n) AS n FROM a;
        CREATE MATERIALIZED VIEW of_b AS SELECT sum(n) AS n FROM b;
        CREATE MATERIALIZED VIEW joined AS SELECT sum(a.n + b.n) AS n FROM a JOIN b USING (id);
        CREATE MATERIALIZED VIEW layered AS SELECT of_b.n + a.n AS n FROM of_b, a WHERE a.id = 1""")


def read_views(replication: Replication) -> list[int]:
    return [replication.run_sql(f"TABLE {view}")[0][0] for view in VIEWS]


def check_views_follow(replication: Replication) -> None:
    replication.server.run_sql("UPDATE a SET n = n + 1; UPDATE b SET n = n + 1")
    replication.wait_until_equal("SELECT a.id, a.n, b.n FROM a JOIN b USING (id)")
    replication.run_sql("FLUSH")
    ((a, b),) = replication.server.run_sql("SELECT a.n, b.n FROM a JOIN b USING (id)")
    assert read_views(replication) == [a, a + b, a + b]
    assert replication.run_sql("SELECT view_name FROM termflow.views WHERE last_error IS NOT NULL") == []
    replication.wait_for_source("state = 'RUNNING' AND last_error IS NULL")


@pytest.mark.parametrize(
    ("change", "cause", "repair"),
    [
        ("ALTER TABLE a ALTER n TYPE bigint", "type", ""),
        ("ALTER TABLE a DROP n; ALTER TABLE a ADD n int DEFAULT 5", "dropped", ""),
        ("ALTER TABLE a RENAME n TO k; UPDATE a SET k = 7", "renamed", "ALTER TABLE a RENAME k TO n"),
        (f"{SWAP_NAMES}; UPDATE a SET n = 7; {SWAP_NAMES}", "renamed", ""),
        ("ALTER TABLE a DROP CONSTRAINT a_pkey", "primary key", "ALTER TABLE a ADD PRIMARY KEY (id)"),
        ("ALTER PUBLICATION p DROP TABLE a; UPDATE a SET n = 9; ALTER PUBLICATION p ADD TABLE a", "publication", ""),
        ("UPDATE a SET n = 3, x = 'NaN'", "cannot store", "UPDATE a SET x = 1"),
        (
            "CREATE TABLE c (LIKE a INCLUDING ALL); INSERT INTO c VALUES (1, 4); DROP TABLE a",
            "dropped",
            "ALTER TABLE c RENAME TO a; ALTER PUBLICATION p ADD TABLE a",
        ),
        (
            "ALTER TABLE a RENAME TO z; CREATE TABLE a (LIKE z INCLUDING ALL); INSERT INTO a VALUES (1, 4)",
            "now has its name",
            "ALTER PUBLICATION p ADD TABLE a",
        ),
    ],
    ids=["type", "column", "name", "swap", "key", "publication", "value", "table", "table_name"],
)
def test_table_stops_alone(replication: Replication, change: str, cause: str, repair: str) -> None:
    create_views(replication)
    replication.server.run_sql(f"{change}; UPDATE b SET n = 100")
    error = replication.wait_for_table_stop("a")
    assert cause in error
    assert "ALTER TABLE a RESUME" in error
    replication.wait_for_rows("TABLE of_b", [(100,)])
    replication.run_sql("FLUSH")
    assert read_views(replication) == [1, 2, 2]
    assert replication.run_sql("SELECT a.n, b.n FROM a, b") == [(1, 1)]
    errors = dict(replication.run_sql("SELECT view_name, last_error FROM termflow.views"))
    assert errors == {"of_b": None} | dict.fromkeys(VIEWS, error)
    replication.wait_for_source("state = 'RUNNING' AND lag_bytes = 0")
    replication.run_sql("ALTER MATERIALIZED VIEW joined SET (parallelism = 2)")
    replication.run_sql("CREATE MATERIALIZED VIEW late AS SELECT of_b.n + a.n AS n FROM of_b, a")
    assert error in replication.cluster.try_sql("TABLE late")
    if repair:
        replication.server.run_sql(repair)
    replication.run_sql("ALTER TABLE a RESUME")
    replication.wait_for_rows("SELECT state FROM termflow.views WHERE view_name = 'late'", [("RUNNING",)])
    check_views_follow(replication)
    assert replication.run_sql("TABLE late") == replication.run_sql("TABLE layered")


def test_harmless_changes_stop_nothing(replication: Replication) -> None:
    create_views(replication)
    for change in (
        "ALTER TABLE a ADD extra int DEFAULT 3",
        "ALTER TABLE a ALTER extra TYPE bigint",
        "ALTER TABLE a DROP extra",
        "ALTER TABLE a ALTER n SET DEFAULT 0",
        "VACUUM FULL",
        "REINDEX TABLE CONCURRENTLY a",
        "ALTER TABLE a REPLICA IDENTITY FULL",
        "ALTER TYPE mood ADD VALUE 'glad'",
        "CREATE TABLE c (id int); ALTER PUBLICATION p SET TABLE a, b, c",
        "ALTER TABLE a RENAME TO z; UPDATE z SET n = 0; ALTER TABLE z RENAME TO a",
    ):
        replication.server.run_sql(change)
        check_views_follow(replication)
    replication.run_sql("ALTER TABLE a DROP COLUMN x")
    check_views_follow(replication)


def change_slot(replication: Replication, function: str) -> None:
    """Keeps the source out, so that the slot is not active."""
    server = replication.server
    rules = server.get_data_directory() / "pg_hba.conf"
    original = rules.read_text()
    rules.write_text(f"host all replicator all reject\n{original}")
    server.stop_server("fast")
    server.start_server()
    replication.wait_for_source("state = 'FAILING'")
    server.run_sql("UPDATE a SET n = 50")
    server.run_sql(function)
    rules.write_text(original)
    server.run_sql("SELECT pg_reload_conf()")


def promote_lagging_standby(replication: Replication) -> None:
    server = replication.server
    server.stop_server("fast")
    server.copy_files()
    server.start_server()
    server.run_sql("UPDATE a SET o = 1")
    replication.wait_until_equal("SELECT o FROM a")
    server.stop_server("fast")
    server.restore_files()
    server.promote_standby(keeps_slots=True)


@pytest.mark.parametrize(
    "cause", ["does not exist", "was advanced", "invalidated", "timeline", "publication", "decoded"]
)
def test_source_stops(replication: Replication, cause: str) -> None:
    server = replication.server
    server.run_sql("CREATE ROLE replicator LOGIN REPLICATION IN ROLE pg_read_all_data")
    server.source_user = "replicator"
    create_views(replication)
    if cause == "does not exist":
        change_slot(replication, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
    elif cause == "was advanced":
        change_slot(
            replication, "SELECT pg_replication_slot_advance(slot_name, pg_current_wal_lsn()) FROM pg_replication_slots"
        )
    elif cause == "invalidated":
        server.run_sql("ALTER SYSTEM SET max_slot_wal_keep_size = '1MB'")
        change_slot(replication, "SELECT pg_switch_wal(); CHECKPOINT;" * 4)
    elif cause == "timeline":
        promote_lagging_standby(replication)
    elif cause == "decoded":
        with server.exclude_sources():
            server.run_sql("DROP PUBLICATION p; UPDATE a SET n = 50")
            server.run_sql("CREATE PUBLICATION p FOR TABLE a, b")
    else:
        server.run_sql("DROP PUBLICATION p; UPDATE a SET n = 50")
    replication.wait_for_source(f"state = 'STOPPED' AND last_error LIKE '%{cause}%ALTER SOURCE pg RESUME'")
    replication.run_sql("FLUSH")
    assert read_views(replication) == [1, 2, 2]
    assert replication.run_sql(f"SELECT count(*) FROM termflow.views WHERE last_error LIKE '%{cause}%'") == [(4,)]
    assert "55000" in replication.cluster.try_sql("ALTER TABLE a RESUME")
    replication.run_sql("""
        CREATE MATERIALIZED VIEW late_input AS SELECT sum(n) AS n FROM a;
        CREATE MATERIALIZED VIEW late AS SELECT late_input.n + of_b.n AS n FROM late_input, of_b""")
    assert replication.run_sql("TABLE late") == [(2,)]
    server.run_sql("DROP PUBLICATION IF EXISTS p; CREATE PUBLICATION p FOR ALL TABLES")
    replication.run_sql("ALTER SOURCE pg RESUME")
    check_views_follow(replication)
    slots = replication.run_sql("SELECT slot_name FROM termflow.sources")
    assert wait_until(lambda: server.run_sql("SELECT slot_name FROM pg_replication_slots") == slots, TIMEOUT_SECONDS)


@pytest.mark.parametrize("has_stopped_table", [False, True])
def test_restored_source_is_stopped(replication: Replication, tmp_path: Path, has_stopped_table: bool) -> None:
    def run_command(command: str) -> None:
        frontend = f"127.0.0.1:{replication.cluster.port}"
        subprocess.run(["bin/termflow", command, tmp_path, "--frontend", frontend], check=True, timeout=TIMEOUT_SECONDS)

    create_views(replication)
    check_views_follow(replication)
    if has_stopped_table:
        replication.server.run_sql("ALTER TABLE a ALTER n TYPE bigint; UPDATE b SET n = 100")
        replication.wait_for_rows("TABLE of_b", [(100,)])
    original_slots = replication.run_sql("SELECT slot_name FROM termflow.sources")
    run_command("backup")
    replication.run_sql("DROP SOURCE pg CASCADE")
    replication.server.run_sql("UPDATE a SET n = 30")
    run_command("restore")
    replication.wait_for_source("state = 'STOPPED' AND last_error LIKE '%restored%'")
    replication.run_sql("FLUSH")
    assert read_views(replication) == [2, 4, 4]
    assert replication.run_sql("SELECT n FROM b") == replication.server.run_sql("SELECT n FROM b")
    replication.run_sql("ALTER SOURCE pg RESUME")
    check_views_follow(replication)
    assert replication.run_sql("SELECT slot_name FROM termflow.sources") != original_slots


def test_query_names_the_stop_once_the_common_commit_is_compacted(replication: Replication) -> None:
    replication.server.run_sql("""
        CREATE TABLE a (id int PRIMARY KEY, n int); INSERT INTO a SELECT generate_series(1, 100000), 0;
        CREATE TABLE b (id int PRIMARY KEY, n int); INSERT INTO b VALUES (1, 1)""")
    replication.create_source("a", "b")
    query = "SELECT a.n FROM a, b WHERE a.id = 1"
    replication.wait_for_rows(query, [(0,)])
    replication.server.run_sql("ALTER TABLE b RENAME n TO m; UPDATE b SET m = 2")
    error = replication.wait_for_table_stop("b")
    for _ in range(8):
        replication.server.run_sql("UPDATE a SET n = n + 1")

    def find_failure() -> str | None:
        result = replication.cluster.try_sql(query, TIMEOUT_SECONDS)
        return None if result == [(0,)] else str(result)

    failure = wait_until(find_failure, TIMEOUT_SECONDS, 1)
    assert failure.startswith("ERROR 55000")
    assert error[:30] in failure
