"""The statements that define sources, their errors and their privileges."""

import re
import urllib.request
from pathlib import Path

import psycopg
import pytest

from harness import wait_until
from sources.database import SOURCE_ADDRESS, TIMEOUT_SECONDS, Replication


def assert_refused(connection: psycopg.Connection, statement: str, sqlstate: str, text: str = "") -> None:
    with pytest.raises(psycopg.Error) as refusal:
        connection.execute(statement.encode())
    assert refusal.value.sqlstate == sqlstate, refusal.value
    assert text in str(refusal.value)


def wait_for_page(url: str, expected_text: str) -> str:
    def read_page() -> str:
        with urllib.request.urlopen(url) as response:
            return str(response.read().decode())

    assert wait_until(lambda: expected_text in read_page(), TIMEOUT_SECONDS)
    return read_page()


def test_refused_definitions(replication: Replication, connection: psycopg.Connection) -> None:
    server = replication.server
    server.run_sql("""
        CREATE TABLE t (id int PRIMARY KEY, price numeric(8,3), seen timestamptz, note text);
        CREATE TABLE keyless (id int);
        CREATE TABLE deferred (id int PRIMARY KEY DEFERRABLE); CREATE TABLE filtered (id int PRIMARY KEY);
        CREATE TABLE unpublished (id int PRIMARY KEY); CREATE ROLE plain LOGIN;
        ALTER TABLE keyless REPLICA IDENTITY FULL; ALTER TABLE deferred REPLICA IDENTITY FULL;
        CREATE PUBLICATION inserts WITH (publish = 'insert')""")
    replication.create_source("t")
    server.run_sql("ALTER PUBLICATION p ADD TABLE keyless, deferred, filtered WHERE (id > 0)")
    options = server.format_options()
    for statement, sqlstate, text in (
        (f"CREATE SOURCE pg WITH ({options})", "42710", "already exists"),
        (f"CREATE SOURCE s WITH ({options}, slot = 'x')", "22023", "slot"),
        (f"CREATE SOURCE s WITH ({options.replace('termflow@', 'plain@')})", "55000", "replication"),
        (f"CREATE SOURCE s WITH ({server.format_options('missing')})", "55000", "does not exist"),
        (f"CREATE SOURCE s WITH ({server.format_options('inserts')})", "55000", "must publish"),
        ("CREATE SOURCE s WITH (connector = 'mysql')", "0A000", "mysql"),
        ("CREATE TABLE u FROM missing TABLE 't'", "42704", "missing"),
        ("CREATE TABLE u FROM pg TABLE 'public.missing'", "42P01", "public.missing"),
        ("CREATE TABLE u FROM pg TABLE 't; DROP TABLE t'", "55000", "identifier"),
        ("CREATE TABLE u FROM pg TABLE 'unpublished'", "55000", "publication"),
        ("CREATE TABLE u FROM pg TABLE 'keyless'", "0A000", "primary key"),
        ("CREATE TABLE u FROM pg TABLE 'deferred'", "0A000", "deferrable"),
        ("CREATE TABLE u FROM pg TABLE 'filtered'", "0A000", "row filter"),
        ("CREATE TABLE u (id int, other int) FROM pg TABLE 't'", "42703", "other"),
        ("CREATE TABLE u (id int, price numeric(8,2)) FROM pg TABLE 't'", "42804", "price"),
        ("CREATE TABLE u (id int, seen timestamp) FROM pg TABLE 't'", "42804", "seen"),
        ("CREATE TABLE u (id int, note varchar(3)) FROM pg TABLE 't'", "42804", "note"),
        ("CREATE TABLE u (price numeric) FROM pg TABLE 't'", "42P16", "(id)"),
        ("CREATE TABLE u (id int, price numeric PRIMARY KEY) FROM pg TABLE 't'", "42P16", "(id)"),
        ("CREATE TABLE t FROM pg TABLE 't'", "42P07", "already exists"),
        ("INSERT INTO t VALUES (1)", "42809", "public.t"),
        ("DELETE FROM t", "42809", "public.t"),
        ("ALTER TABLE t ADD COLUMN extra int", "0A000", "snapshot"),
        ("ALTER TABLE t RENAME COLUMN price TO cost", "0A000", "by name"),
        ("DROP SOURCE pg", "2BP01", "CASCADE"),
        ("DROP SOURCE pg CASCADE; SELECT 1 / 0", "25001", "only statement"),
    ):
        assert_refused(connection, statement, sqlstate, text)
    connection.execute(f"CREATE SOURCE IF NOT EXISTS pg WITH ({options})".encode())
    connection.execute("CREATE TABLE IF NOT EXISTS t FROM pg TABLE 't'")
    connection.execute("DROP SOURCE IF EXISTS missing")
    assert replication.run_sql("SELECT table_name FROM termflow.source_tables") == [("t",)]
    connection.execute("DROP SOURCE pg CASCADE")
    assert server.run_sql("TABLE pg_replication_slots") == []
    assert replication.run_sql("TABLE termflow.sources") == []


def test_names_stay_data(replication: Replication) -> None:
    server = replication.server
    server.run_sql("""
        CREATE SCHEMA "a'b"; CREATE TABLE "a'b"."T"".?" ("i""d" int PRIMARY KEY, "ü ?" text, hidden int);
        INSERT INTO "a'b"."T"".?" VALUES (1, 'x');
        CREATE PUBLICATION "P', "" x" FOR TABLE "a'b"."T"".?" ("i""d", "ü ?")""")
    publication = "P'', \" x"
    replication.run_sql(f"CREATE SOURCE pg WITH ({server.format_options(publication)})")
    replication.run_sql("""CREATE TABLE t FROM pg TABLE '"a''b"."T"".?"'""")
    assert replication.run_sql("TABLE t") == [(1, "x")]
    server.run_sql("""UPDATE "a'b"."T"".?" SET "ü ?" = 'y'""")
    replication.wait_for_rows("TABLE t", [(1, "y")])


def test_definitions_in_one_query(replication: Replication) -> None:
    server = replication.server
    server.run_sql("""
        CREATE TABLE t (id int PRIMARY KEY, n smallint, note text); INSERT INTO t VALUES (1, 5);
        CREATE PUBLICATION p FOR ALL TABLES""")
    replication.run_sql(f"""
        CREATE SOURCE pg WITH ({server.format_options()});
        CREATE TABLE narrow (n bigint NOT NULL, id int) FROM pg TABLE 't'; CREATE TABLE t FROM pg TABLE 't';
        CREATE MATERIALIZED VIEW v AS SELECT sum(narrow.n + t.n) AS total FROM narrow JOIN t USING (id)""")
    assert replication.run_sql("TABLE v") == [(10,)]
    assert replication.run_sql("SELECT input_name FROM termflow.get_prefix('v') ORDER BY 1") == [("narrow",), ("t",)]
    replication.run_sql("ALTER TABLE narrow RENAME TO renamed")
    replication.run_sql("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT sum(3 * n) AS total FROM renamed")
    replication.run_sql("DROP TABLE t")
    server.run_sql("UPDATE t SET n = 6")
    replication.wait_for_rows("TABLE v", [(18,)])
    server.run_sql("UPDATE t SET n = NULL")
    assert "not-null" in replication.wait_for_table_stop("renamed")


def test_only_administrators_define_sources(replication: Replication, connection: psycopg.Connection) -> None:
    replication.server.run_sql("CREATE TABLE t (id int PRIMARY KEY)")
    replication.create_source("t")
    connection.execute("CREATE ROLE analyst LOGIN; GRANT ALL ON SCHEMA public TO analyst")
    with replication.cluster.connect_as("analyst") as analyst:
        for statement in (
            f"CREATE SOURCE other WITH ({replication.server.format_options()})",
            "CREATE TABLE u FROM pg TABLE 't'",
            "ALTER SOURCE pg RESUME",
            "ALTER TABLE t RESUME",
            "DROP SOURCE pg CASCADE",
            "TABLE t",
        ):
            assert_refused(analyst, statement, "42501")
        assert analyst.execute("TABLE termflow.sources").fetchall() == []
        assert analyst.execute("TABLE termflow.source_tables").fetchall() == []


def test_password_stays_in_its_file(replication: Replication, connection: psycopg.Connection) -> None:
    server, cluster = replication.server, replication.cluster
    password = "s3cret-value"
    server.run_sql(f"""
        CREATE ROLE replicator LOGIN REPLICATION PASSWORD '{password}' IN ROLE pg_read_all_data;
        CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t""")
    rules = server.get_data_directory() / "pg_hba.conf"
    rules.write_text(f"host all replicator all scram-sha-256\n{rules.read_text()}")
    server.run_sql("SELECT pg_reload_conf()")
    address = f"{SOURCE_ADDRESS}:{server.port}/termflow"
    create = "CREATE SOURCE pg WITH (connector = 'postgres', publication = 'p', {})"
    refusal = cluster.try_sql(create.format(f"url = 'postgresql://replicator:{password}@{address}'"))
    assert "22023" in refusal
    settings = Path(cluster.get_node_directory("frontend-0")) / "postgres/erp.properties"
    settings.parent.mkdir(exist_ok=True)
    settings.write_text(f"url=postgresql://replicator@{address}\npassword={password}\n")
    connection.execute(create.format("connection = 'erp'").encode())
    connection.execute("CREATE TABLE t FROM pg TABLE 't'")
    replication.wait_for_source("state = 'RUNNING'")
    server.run_sql(f"ALTER ROLE replicator PASSWORD '{password}-2'; INSERT INTO t VALUES (1)")
    server.run_sql("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'replicator'")
    replication.wait_for_source("state = 'FAILING' AND last_error LIKE '%password authentication failed%'")
    texts = [refusal, str(replication.run_sql("TABLE termflow.sources"))]
    dashboard = re.findall(r"http://127\.0\.0\.1:\d+", cluster.run_command("status").stdout)[0]
    texts.append(wait_for_page(f"{dashboard}/metrics", 'source_state{source="pg",state="failing"}'))
    texts.append(wait_for_page(f"{dashboard}/api/overview", "password authentication failed"))
    settings.write_text(f"url=postgresql://replicator@{address}\npassword={password}-2\n")
    replication.wait_for_rows("TABLE t", [(1,)])
    replication.wait_for_source("state = 'RUNNING' AND last_error IS NULL")
    texts += [log.read_text() for log in (Path(cluster.directory) / "logs").iterdir()]
    assert not any(password in text for text in texts)


def test_slot_is_dropped_after_an_outage(replication: Replication) -> None:
    server = replication.server
    server.run_sql("CREATE TABLE t (id int PRIMARY KEY)")
    replication.create_source("t")
    server.stop_server("fast")
    replication.run_sql("DROP SOURCE pg CASCADE")
    replication.wait_for_source("state = 'DROPPING'")
    server.start_server()
    replication.wait_for_rows("TABLE termflow.sources", [])
    assert server.run_sql("TABLE pg_replication_slots") == []
