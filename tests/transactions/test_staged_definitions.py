"""The definitions of a query, pipeline or block take effect together, or not at all."""

import signal
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import wait_until
from transactions.test_random_batches import read_state, run_batch

MODES = ["query", "pipeline", "block"]
SETUP = """
    CREATE TABLE t (id int PRIMARY KEY, n int NOT NULL); INSERT INTO t VALUES (1, 0), (2, 5);
    CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM t;
    CREATE MATERIALIZED VIEW doubled AS SELECT 2 * sum AS sum FROM total; FLUSH"""


@pytest.fixture
def client(connection):
    connection.execute(SETUP)
    return connection


def split_script(script):
    return [statement.strip() for statement in script.split(";")]


def list_roles(client):
    return client.execute("SELECT role_name FROM termflow.roles ORDER BY 1").fetchall()


@pytest.mark.parametrize("mode", MODES)
@pytest.mark.parametrize(
    ("sqlstate", "script"),
    [
        ("23502", "DROP TABLE t CASCADE; CREATE TABLE t (n int NOT NULL); INSERT INTO t VALUES (NULL)"),
        ("22012", "ALTER TABLE t DROP n CASCADE; SELECT 1 / 0"),
        ("22012", "DROP TABLE t CASCADE; FLUSH; SELECT 1 / count(*) FROM pg_class WHERE relname = 't'"),
        ("22012", "DROP MATERIALIZED VIEW doubled; CREATE MATERIALIZED VIEW doubled AS SELECT 1 / n FROM t"),
        ("22012", "DROP VIEW IF EXISTS x; CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT sum(1 / n) FROM t"),
        ("22012", "CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT count(*) AS sum FROM t; SELECT 1 / 0"),
        ("22012", "CREATE TABLE u (n int); INSERT INTO u VALUES (0); CREATE MATERIALIZED VIEW v AS SELECT 1/n FROM u"),
        ("22012", "CREATE MATERIALIZED VIEW v AS SELECT min(n) FROM t; SELECT 1 / min FROM v"),
        ("22012", "CREATE ROLE auditor; ALTER MATERIALIZED VIEW total RENAME TO renamed; SELECT 1 / 0"),
        ("42710", "DROP TABLE t CASCADE; CREATE ROLE termflow"),
        (
            "22012",
            "DROP TABLE t CASCADE; CREATE TABLE t (n int); CREATE MATERIALIZED VIEW v AS SELECT min(n) FROM t; "
            "INSERT INTO t VALUES (0); FLUSH; SELECT 1 / min FROM v",
        ),
    ],
)
def test_failed_batch_changes_nothing(client, mode, sqlstate, script):
    expected = read_state(client), list_roles(client)
    assert run_batch(client, split_script(script), mode) == sqlstate
    assert (read_state(client), list_roles(client)) == expected


@pytest.mark.parametrize("mode", ["query", "pipeline"])
@pytest.mark.parametrize(
    ("sqlstate", "script"),
    [
        ("42883", "DROP TABLE t CASCADE; CALL termflow.missing()"),
        ("22012", "DROP TABLE t CASCADE; SELECT count(*) FROM termflow.views; SELECT 1 / 0"),
        ("22012", "DROP TABLE t CASCADE; BEGIN; SELECT 1 / 0"),
        ("22012", "ALTER TABLE t RENAME TO u; TABLE u; DROP TABLE u CASCADE; SELECT 1 / 0"),
        ("22012", "UPDATE t SET n = 1; CREATE MATERIALIZED VIEW v AS SELECT 1 / (n - 1) FROM t"),
        ("23502", "ALTER TABLE t ADD c int NOT NULL DEFAULT 1; UPDATE t SET c = NULL"),
        ("22012", "ALTER TABLE t DROP n CASCADE; INSERT INTO t VALUES (3); TABLE t; SELECT 1 / 0"),
    ],
)
def test_failed_batch_with_writes_or_commit_points_changes_nothing(client, mode, sqlstate, script):
    expected = read_state(client)
    assert run_batch(client, split_script(script), mode) == sqlstate
    assert read_state(client) == expected
    assert run_batch(client, ["UPDATE t SET n = NULL"], mode) == "23502"
    client.execute("ALTER TABLE t ADD c text DEFAULT 'x'; UPDATE t SET c = 'y' WHERE id = 1")
    assert client.execute("TABLE t ORDER BY 1").fetchall() == [(1, 0, "y"), (2, 5, "x")]


def test_error_after_a_procedure_reports_its_effect(connection):
    assert run_batch(connection, ["CALL termflow.rebalance()", "SELECT 1 / 0"], "query") == "40003"


def test_flush_publishes_writes_but_no_drop(client):
    script = "UPDATE t SET n = 1; DROP MATERIALIZED VIEW doubled; FLUSH; SELECT 1 / (sum - 2) FROM total"
    assert run_batch(client, split_script(script), "query") == "40003"
    assert client.execute("TABLE doubled").fetchall() == [(4,)]


@pytest.mark.parametrize("mode", ["query", "pipeline"])
@pytest.mark.parametrize(
    ("rows", "script"),
    [
        ([(1,)], "DELETE FROM t WHERE n = 0; CREATE MATERIALIZED VIEW v AS SELECT 5 / n FROM t"),
        ([(1,)], "UPDATE t SET n = 3; CREATE MATERIALIZED VIEW v AS SELECT 1 / (sum - 5) FROM total"),
        ([(12,)], "UPDATE t SET n = 3; CREATE MATERIALIZED VIEW v AS TABLE doubled; TABLE v"),
        ([(9,)], "ALTER TABLE t ADD c int DEFAULT 4; UPDATE t SET c = 5 WHERE id = 1; "
         "CREATE MATERIALIZED VIEW v AS SELECT sum(c) FROM t"),
        ([(2,)], "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t; SELECT * FROM termflow.get_epoch('v')"),
        ([(7,)], "CREATE TABLE u (n int); CREATE MATERIALIZED VIEW v AS TABLE u; "
         "INSERT INTO u VALUES (7); FLUSH; TABLE v"),
    ],
)
def test_new_view_contains_earlier_writes(client, mode, rows, script):
    results = run_batch(client, split_script(script), mode)
    assert isinstance(results, list), results
    assert not script.endswith("TABLE v") or results[-1] == rows
    assert client.execute("TABLE v").fetchall() == rows


def test_deployment_is_invisible_until_commit(cluster, client):
    before = read_state(client)
    epoch_query = "SELECT max(epoch) FROM termflow.get_epoch('doubled')"
    old_epoch = client.execute(epoch_query).fetchone()
    with cluster.connect() as deployer, deployer.transaction():
        deployer.execute("""
            ALTER TABLE t ADD weight int NOT NULL DEFAULT 10;
            CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT sum(n * weight) FROM t;
            CREATE TABLE labels (id int, label text); INSERT INTO labels VALUES (2, 'two');
            CREATE VIEW joined AS SELECT label, n FROM t JOIN labels USING (id);
            CREATE MATERIALIZED VIEW draft WITH (parallelism = 2) AS TABLE joined;
            CREATE MATERIALIZED VIEW top AS SELECT max(n) FROM draft;
            ALTER MATERIALIZED VIEW draft RENAME TO labeled; CREATE INDEX ON labeled (n);
            ALTER MATERIALIZED VIEW top SET (parallelism = 2); CREATE ROLE auditor""")
        assert deployer.execute("SELECT * FROM doubled, top").fetchall() == [(100, 5)]
        assert read_state(client) == before
        assert list_roles(client) == [("termflow",)]
    assert client.execute("SELECT * FROM doubled, labeled, top").fetchall() == [(100, "two", 5, 5)]
    assert client.execute(epoch_query).fetchone() > old_epoch
    assert list_roles(client) == [("auditor",), ("termflow",)]
    client.execute("INSERT INTO t VALUES (3, 7, 1); INSERT INTO labels VALUES (3, 'three'); FLUSH")
    assert client.execute("SELECT * FROM doubled, top").fetchall() == [(114, 7)]
    tasks = "SELECT view_name, count(*) FROM termflow.tasks WHERE view_name IN ('labeled', 'top') GROUP BY 1 ORDER BY 1"
    assert client.execute(tasks).fetchall() == [("labeled", 2), ("top", 2)]
    assert list(read_state(client)[1]) == ["doubled", "joined", "labeled", "labels", "t", "top", "total"]


def test_savepoint_undoes_definitions(client):
    client.execute("""
        BEGIN; CREATE TABLE u (id int PRIMARY KEY); SAVEPOINT created;
        DROP TABLE t CASCADE; ALTER TABLE u ADD n int; INSERT INTO u VALUES (1, 1); UPDATE u SET n = 2;
        ROLLBACK TO created; ALTER TABLE u ADD n text; INSERT INTO u VALUES (1, 'a'); UPDATE u SET n = n || 'b';
        COMMIT""")
    assert read_state(client)[1] == {"doubled": [(10,)], "t": [(1, 0), (2, 5)], "total": [(5,)], "u": [(1, "ab")]}


def test_concurrent_setup_scripts_all_succeed(cluster):
    script = """
        CREATE TABLE IF NOT EXISTS events (id int); CREATE MATERIALIZED VIEW IF NOT EXISTS counts AS
        SELECT count(*) FROM events; INSERT INTO events VALUES (1)"""
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(cluster.run_sql, [script] * 6))
    with cluster.connect() as client:
        client.execute("FLUSH")
        assert read_state(client)[1] == {"counts": [(6,)], "events": [(1,)] * 6}


def test_rotation_in_one_query_loses_no_concurrent_write(cluster, connection):
    connection.execute("CREATE TABLE events (id int); CREATE TABLE archive (id int)")
    rotation = """
        ALTER TABLE events RENAME TO rotated; CREATE TABLE events (id int);
        INSERT INTO archive TABLE rotated; DROP TABLE rotated"""

    def write_events():
        acknowledged = set()
        with cluster.connect() as writer:
            for event_id in range(400):
                try:
                    writer.execute(f"INSERT INTO events VALUES ({event_id})")
                    acknowledged.add(event_id)
                except psycopg.errors.StatementCompletionUnknown:
                    pass
        return acknowledged

    with ThreadPoolExecutor(1) as pool:
        writes = pool.submit(write_events)
        while not writes.done():
            connection.execute(rotation)
    stored = {row[0] for row in connection.execute("TABLE archive UNION ALL TABLE events")}
    assert writes.result() <= stored


def test_kafka_table_starts_with_its_transaction(connection, kafka, create_topic):
    topic = create_topic()
    kafka.send_records(topic, ['{"id": 7}'])
    script = f"""
        CREATE TABLE events (id int) WITH ({kafka.format_options(topic)});
        CREATE MATERIALIZED VIEW ids AS TABLE events"""
    assert run_batch(connection, [*split_script(script), "SELECT 1 / 0"], "query") == "22012"
    assert read_state(connection) == ([], {})
    connection.execute(script)
    assert wait_until(lambda: connection.execute("TABLE ids").fetchall(), 60) == [(7,)]


def test_definitions_above_the_size_of_one_catalog_change(connection):
    default = "x" * 100_000
    connection.execute("".join(f"CREATE TABLE t{index} (note text DEFAULT '{default}');" for index in range(40)))
    assert len(read_state(connection)[1]) == 40


def test_repeat_removes_what_a_killed_frontend_has_left(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.run_sql(SETUP)
    script = """
        CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT count(*) AS sum FROM t;
        CREATE TABLE u (n int); INSERT INTO u VALUES (1); CREATE MATERIALIZED VIEW v AS TABLE u"""
    cluster.signal_node("worker-0", signal.SIGSTOP)
    with ThreadPoolExecutor(1) as pool:
        attempt = pool.submit(cluster.try_sql, script)
        hidden_query = "SELECT 1 FROM pg_class WHERE relname = 'v (1) (replacement)'"
        assert wait_until(lambda: cluster.run_sql(hidden_query), 60)
        cluster.kill_nodes("frontend-0")
        attempt.result()
    cluster.signal_node("worker-0", signal.SIGCONT)
    cluster.start_node("frontend-0")
    assert wait_until(lambda: cluster.try_sql("TABLE doubled") == [(10,)], 60)
    cluster.run_sql(script, timeout_seconds=120)
    with cluster.connect() as client:
        expected = {"doubled": [(4,)], "t": [(1, 0), (2, 5)], "total": [(2,)], "u": [(1,)], "v": [(1,)]}
        assert read_state(client)[1] == expected
