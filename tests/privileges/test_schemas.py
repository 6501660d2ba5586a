"""Schemas and grants in transactions, stored views, psql, backups and upgrades."""

import subprocess
from pathlib import Path

import psycopg
import pytest
from psycopg.errors import InsufficientPrivilege

from support.servers import drop_schemas_and_roles

TEAM_SETUP = """
    CREATE ROLE analysts; CREATE USER ann IN ROLE analysts CONNECTION LIMIT 5; CREATE USER etl NOINHERIT;
    ALTER ROLE ann SET search_path = marts, raw;
    CREATE SCHEMA raw AUTHORIZATION etl; CREATE SCHEMA marts AUTHORIZATION etl;
    GRANT USAGE ON SCHEMA marts TO analysts; GRANT CREATE ON SCHEMA marts TO ann WITH GRANT OPTION;
    ALTER DEFAULT PRIVILEGES FOR ROLE etl IN SCHEMA marts GRANT SELECT ON TABLES TO analysts;
    SET ROLE etl; SET search_path = marts, raw;
    CREATE TABLE raw.orders (id int PRIMARY KEY, amount int); INSERT INTO orders VALUES (1, 10), (2, 20);
    CREATE VIEW large AS SELECT * FROM orders WHERE amount > 10;
    CREATE MATERIALIZED VIEW totals AS SELECT sum(amount) FROM large;
    RESET ROLE; RESET search_path"""
PSQL_COMMANDS = [
    r"\dn+ (raw|marts)",
    r"\dp (raw|marts).*",
    r"\du (an|etl)*",
    r"\ddp",
    r"\drds",
    r"\dt raw.*",
    r"\dm marts.*",
    r"\d marts.large",
]


def run_psql(connection, *commands):
    arguments = [
        "psql",
        "-X",
        "-v",
        "ON_ERROR_STOP=1",
        f"postgresql://termflow@127.0.0.1:{connection.info.port}/termflow",
        *(f"--command={command}" for command in commands),
    ]
    return subprocess.run(arguments, stdout=subprocess.PIPE, text=True, check=True).stdout


def run_command(cluster, *arguments):
    launcher = (Path(cluster.checkout) / "bin/termflow").resolve()
    subprocess.run([launcher, *arguments, "--frontend", f"127.0.0.1:{cluster.port}"], check=True, timeout=300)


def check_team_access(cluster):
    with cluster.connect_as("ann") as ann:
        assert ann.execute("TABLE totals").fetchall() == [(20,)]
        assert ann.execute("TABLE large").fetchall() == [(2, 20)]
        with pytest.raises(InsufficientPrivilege):
            ann.execute("TABLE raw.orders")


def test_psql_shows_what_it_shows_for_postgres(cluster, connection, postgres):
    try:
        for client in (connection, postgres):
            client.execute(TEAM_SETUP)
            client.execute(
                "REVOKE ALL ON marts.large, marts.totals FROM etl; GRANT ALL ON marts.large, marts.totals TO etl"
            )
        for commands in (*([command] for command in PSQL_COMMANDS), ["SET search_path = raw", r"\d", r"\di", r"\dp"]):
            assert run_psql(connection, *commands) == run_psql(postgres, *commands)
        query = "SELECT * FROM information_schema.table_privileges WHERE table_schema = 'raw' ORDER BY privilege_type"
        assert connection.execute(query).fetchall() == postgres.execute(query).fetchall()
        for client in (connection, postgres):
            query = "SELECT has_table_privilege(%s, %s, %s), has_schema_privilege(%s::text, 'raw', 'USAGE')"
            assert client.execute(query, ["ann", "MARTS.large", "update, select", "ann"]).fetchall() == [(True, False)]
        check_team_access(cluster)
    finally:
        drop_schemas_and_roles(postgres)


@pytest.mark.parametrize("ending", ["; SELECT 1 / 0", "; FLUSH; DROP TABLE absent"])
def test_failed_batch_changes_nothing(connection, ending):
    with pytest.raises(psycopg.Error, match="by zero|absent"):
        connection.execute("CREATE ROLE r; CREATE SCHEMA s; CREATE TABLE s.t (n int); GRANT ALL ON s.t TO r" + ending)
    assert connection.execute("SELECT nspname FROM pg_namespace WHERE nspname = 's'").fetchall() == []
    connection.execute(TEAM_SETUP)
    before = run_psql(connection, *PSQL_COMMANDS)
    with pytest.raises(psycopg.Error, match="by zero|absent"):
        connection.execute("DROP SCHEMA marts CASCADE; DROP OWNED BY etl, analysts CASCADE; DROP ROLE etl" + ending)
    connection.execute("BEGIN; ALTER SCHEMA raw RENAME TO old; REVOKE analysts FROM ann; ROLLBACK")
    assert run_psql(connection, *PSQL_COMMANDS) == before
    assert connection.execute("TABLE marts.totals").fetchall() == [(20,)]


def test_early_publication_keeps_a_dropped_schema_until_the_batch_ends(connection):
    connection.execute(TEAM_SETUP)
    connection.execute("CREATE TABLE t (n int); CREATE SCHEMA archive")
    connection.execute("DROP OWNED BY etl CASCADE; DROP ROLE etl; ALTER TABLE t SET SCHEMA archive; TABLE archive.t")
    assert connection.execute(
        "SELECT schemaname, tablename FROM pg_tables WHERE tablename IN ('t', 'orders')"
    ).fetchall() == [("archive", "t")]
    assert connection.execute("SELECT 1 FROM pg_namespace WHERE nspname IN ('raw', 'marts')").fetchall() == []


@pytest.mark.parametrize(
    ("staged", "concurrent"),
    [
        ("CREATE TABLE s.t (n int)", "DROP SCHEMA s"),
        ("DROP SCHEMA s", "CREATE TABLE s.t (n int)"),
        ("ALTER SCHEMA s RENAME TO other", "CREATE TABLE s.t (n int)"),
        ("GRANT SELECT ON t TO a", "DROP ROLE a"),
        ("DROP ROLE a", "GRANT SELECT ON t TO a"),
        ("GRANT a TO b", "GRANT b TO a"),
        ("GRANT SELECT ON t TO a", "GRANT SELECT ON t TO b"),
    ],
)
def test_conflicting_block_fails(cluster, connection, staged, concurrent):
    connection.execute("CREATE SCHEMA s; CREATE ROLE a; CREATE ROLE b; CREATE TABLE t (n int)")
    connection.execute(f"BEGIN; {staged}")
    cluster.run_sql(concurrent)
    with pytest.raises(psycopg.errors.SerializationFailure):
        connection.execute("COMMIT")


def test_write_id_of_a_block_covers_its_grants(connection):
    connection.execute("CREATE ROLE a; CREATE ROLE b")
    block = """BEGIN; DROP TABLE IF EXISTS t; CREATE TABLE t (n int); SET termflow.write_id = 'grants:1';
        INSERT INTO t VALUES (1); GRANT SELECT ON t TO {}; COMMIT"""
    for _ in range(2):
        connection.execute(block.format("a"))
    with pytest.raises(psycopg.errors.InvalidParameterValue):
        connection.execute(block.format("b"))


def test_views_keep_their_inputs_and_grants(cluster, connection):
    connection.execute(TEAM_SETUP)
    connection.execute("CREATE TABLE marts.orders (id int, amount int); CREATE TABLE orders (id int, amount int)")
    check_team_access(cluster)
    with cluster.connect_as("ann") as ann:
        ann.execute("CREATE MATERIALIZED VIEW doubled AS SELECT 2 * marts.totals.sum FROM totals")
        connection.execute("ALTER SCHEMA raw RENAME TO landing; ALTER VIEW marts.large SET SCHEMA public")
        connection.execute("INSERT INTO landing.orders VALUES (3, 30)")
        for factor, template in ((10, "{}"), (100, "BEGIN; {}; COMMIT")):
            connection.execute(
                template.format(
                    f"CREATE OR REPLACE MATERIALIZED VIEW marts.totals (sum) AS"
                    f" SELECT {factor} * sum(amount) FROM large"
                )
            )
            assert ann.execute("TABLE doubled").fetchall() == [(100 * factor,)]
        assert len(ann.execute("SELECT * FROM termflow.get_epoch('doubled')").fetchall()) == 1
    assert connection.execute("SELECT matviewname, matviewowner FROM pg_matviews ORDER BY 1").fetchall() == [
        ("doubled", "ann"),
        ("totals", "etl"),
    ]
    assert connection.execute("SELECT view_name FROM termflow.views ORDER BY 1").fetchall() == [
        ("marts.doubled",),
        ("marts.totals",),
    ]


def test_equal_names_in_two_schemas_equal_postgres(connection, postgres):
    results = []
    for client in (connection, postgres):
        client.execute("""
            CREATE SCHEMA a; CREATE SCHEMA "B.c"; CREATE TABLE a.t (n int PRIMARY KEY); CREATE TABLE "B.c".t (n int);
            CREATE TABLE a.u (n int); INSERT INTO a.t VALUES (1), (2); INSERT INTO "B.c".t VALUES (2), (3);
            SET search_path = public, a, "B.c"; CREATE TABLE "B.c".x (n int); INSERT INTO x VALUES (7);
            CREATE VIEW v AS SELECT n FROM x UNION ALL SELECT n FROM u""")
        client.execute(
            "ALTER TABLE u RENAME TO x; INSERT INTO a.t VALUES (1) ON CONFLICT ON CONSTRAINT t_pkey DO NOTHING"
        )
        queries = [
            'SELECT a.t.n, "B.c".t.* FROM a.t, "B.c".t ORDER BY 1, 2',
            'SELECT n FROM a.t WHERE EXISTS (SELECT FROM "B.c".t WHERE "B.c".t.n = a.t.n)',
            "TABLE v",
        ]
        results.append([client.execute(query).fetchall() for query in queries])
        with pytest.raises(psycopg.errors.AmbiguousAlias):
            client.execute('SELECT t.n FROM a.t, "B.c".t')
    assert results[0] == results[1]


def test_backup_and_restart_keep_schemas_and_privileges(cluster, connection, start_cluster, tmp_path):
    connection.execute(TEAM_SETUP)
    connection.execute("ALTER SCHEMA raw RENAME TO landing; ALTER SCHEMA landing RENAME TO raw")
    run_command(cluster, "backup", tmp_path)
    target = start_cluster()
    run_command(target, "restore", tmp_path)
    target.restart()
    with target.connect() as restored:
        assert run_psql(restored, *PSQL_COMMANDS) == run_psql(connection, *PSQL_COMMANDS)
    check_team_access(target)


@pytest.mark.parametrize("is_restored", [False, True])
def test_roles_of_the_third_release_keep_their_access(start_cluster, third_release, tmp_path, is_restored):
    cluster = start_cluster(release=third_release)
    for statement in (
        "CREATE USER reader",
        "CREATE USER loader WRITER",
        "CREATE USER demoted WRITER",
        "ALTER ROLE demoted READONLY",
        "CREATE USER operator ADMINISTRATOR",
        'CREATE TABLE "a.b" (id int PRIMARY KEY)',
        'CREATE VIEW plain AS SELECT other."a.b".id FROM "a.b"',
        "CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM plain",
    ):
        cluster.run_sql(statement)
    if is_restored:
        run_command(cluster, "backup", tmp_path)
        cluster = start_cluster()
        run_command(cluster, "restore", tmp_path)
    else:
        cluster.restart()

    with cluster.connect_as("operator") as operator, cluster.connect_as("loader") as loader:
        operator.execute("CREATE TABLE later (n int); CREATE USER newcomer")
        loader.execute(
            'INSERT INTO "a.b" VALUES (1); DELETE FROM "a.b" WHERE id = 2; INSERT INTO later VALUES (1); FLUSH'
        )
        with pytest.raises(InsufficientPrivilege):
            loader.execute("DROP TABLE later")
    for role in ("reader", "demoted"):
        with cluster.connect_as(role) as reader:
            for name in ('public."a.b"', "plain", "total", "later"):
                assert reader.execute(f"TABLE {name}").fetchall() == [(1,)]
            assert reader.execute("TABLE termflow.nodes").fetchall()
            with pytest.raises(InsufficientPrivilege):
                reader.execute("INSERT INTO later VALUES (2)")
    with cluster.connect_as("newcomer") as newcomer:
        with pytest.raises(InsufficientPrivilege):
            newcomer.execute("TABLE plain")
        cluster.run_sql("GRANT SELECT ON plain TO newcomer; DROP ROLE reader")
        assert newcomer.execute("TABLE plain").fetchall() == [(1,)]
        cluster.run_sql("ALTER MATERIALIZED VIEW total OWNER TO newcomer")
        assert newcomer.execute("TABLE total").fetchall() == [(1,)]
