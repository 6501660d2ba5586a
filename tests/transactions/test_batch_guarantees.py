"""Multi-statement queries keep the contract's guarantees, and those that succeeded on 9ed61b1f still succeed."""

import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import wait_until
from transactions.test_random_batches import read_state, run_batch

SETUP = """
    CREATE TABLE t (id int PRIMARY KEY, n int NOT NULL); INSERT INTO t VALUES (1, 0), (2, 5);
    CREATE TABLE events (id int, n int); INSERT INTO events VALUES (1, 0);
    CREATE TABLE archive (id int); INSERT INTO archive VALUES (7);
    CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM t;
    CREATE MATERIALIZED VIEW doubled AS SELECT 2 * sum AS sum FROM total; FLUSH"""


@pytest.fixture
def client(connection):
    connection.execute(SETUP)
    return connection


def run_script(client, script, mode):
    """Returns the first SQLSTATE, or the results. The mode "separate" sends each statement as its own query."""
    statements = script.split("; ")
    if mode != "separate":
        return run_batch(client, statements, mode)
    results = [run_batch(client, [statement], "query") for statement in statements]
    return next((result for result in results if isinstance(result, str)), [result[0] for result in results])


@pytest.mark.parametrize("mode", ["separate", "query", "pipeline"])
def test_new_view_is_read_in_its_own_time_zone(connection, mode):
    connection.execute("CREATE TABLE events (at timestamptz); INSERT INTO events VALUES ('2020-01-01 20:00Z')")
    connection.execute("CREATE TABLE report (day text)")
    script = (
        "SET TIME ZONE 'Asia/Tokyo'; CREATE MATERIALIZED VIEW days AS SELECT at::date::text AS day FROM events; "
        "SET TIME ZONE 'UTC'; INSERT INTO report SELECT day FROM days"
    )
    assert isinstance(run_script(connection, script, mode), list)
    assert connection.execute("TABLE days").fetchall() == [("2020-01-02",)]
    assert connection.execute("TABLE report").fetchall() == [("2020-01-02",)]


@pytest.mark.parametrize("mode", ["separate", "query", "block"])
def test_copied_dependent_is_read_in_its_own_time_zone(connection, mode):
    connection.execute("CREATE TABLE events (at timestamptz); INSERT INTO events VALUES ('2020-01-01 20:00Z')")
    connection.execute("CREATE MATERIALIZED VIEW base AS SELECT at FROM events")
    connection.execute("SET TIME ZONE 'Asia/Tokyo'")
    connection.execute("CREATE MATERIALIZED VIEW days AS SELECT at::date::text AS day FROM base")
    connection.execute("SET TIME ZONE 'UTC'")
    script = "CREATE OR REPLACE MATERIALIZED VIEW base AS SELECT at FROM events WHERE at IS NOT NULL; TABLE days"
    assert run_script(connection, script, mode)[-1] == [("2020-01-02",)]


@pytest.mark.parametrize(
    "script",
    [
        "DROP TABLE archive; CREATE MATERIALIZED VIEW v AS SELECT 1 / n FROM events",
        "DROP TABLE archive; ALTER TABLE events RENAME TO archive; SELECT count(*) FROM archive; "
        "CREATE MATERIALIZED VIEW v AS SELECT 1 / n FROM archive",
        "DROP TABLE archive; ALTER TABLE events RENAME TO archive; TABLE archive; FLUSH; SELECT 1 / 0",
        "DROP TABLE archive; SELECT count(*) FROM termflow.views; "
        "CREATE MATERIALIZED VIEW v AS SELECT 1 / n FROM events",
        "DROP TABLE archive; CREATE MATERIALIZED VIEW v AS TABLE t; "
        "SELECT * FROM termflow.get_epoch('v'); SELECT 1 / 0",
        "ALTER TABLE events RENAME TO previous; CREATE TABLE events (id int PRIMARY KEY, n int); "
        "INSERT INTO events TABLE previous; DROP TABLE previous; "
        "CREATE MATERIALIZED VIEW v AS SELECT 1 / n FROM events",
    ],
    ids=["control", "rename", "rename_and_flush", "system_table", "get_epoch", "migration"],
)
def test_failed_batch_drops_nothing(client, script):
    expected = read_state(client)
    assert isinstance(run_script(client, script, "query"), str)
    assert read_state(client) == expected


@pytest.mark.parametrize(
    "script",
    [
        pytest.param(
            "UPDATE t SET n = 0; CREATE MATERIALIZED VIEW v AS SELECT 10 / sum FROM total",
            marks=pytest.mark.open_bug("PROMISE-60"),
        ),
        "INSERT INTO events VALUES (2, 2); SHOW termflow.last_write; SELECT 1 / 0",
    ],
    ids=["view_on_view", "last_write"],
)
def test_error_without_fault_or_flush_changes_nothing(client, script):
    assert run_script(client, script, "query") == "22012"


@pytest.mark.parametrize("mode", ["separate", "query"])
@pytest.mark.parametrize(
    "script",
    [
        "UPDATE t SET n = 1; CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT sum(10 / n) FROM t",
        "CREATE TABLE u (n int); INSERT INTO u VALUES (1); "
        "CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT 10 / count(*) AS sum FROM u",
        "CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT sum(10 / n) FROM t WHERE id > 1; UPDATE t SET n = 0",
        "CREATE MATERIALIZED VIEW v WITH (on_error = 'skip') AS SELECT 10 / n FROM t; TABLE v",
        "CREATE MATERIALIZED VIEW v AS TABLE t; BEGIN; SELECT * FROM termflow.get_epoch('v'); TABLE v; COMMIT",
        "ALTER TABLE events RENAME TO u; BEGIN; TABLE u; COMMIT",
        "INSERT INTO events VALUES (2, 2); BEGIN; SAVEPOINT s; ALTER TABLE events ADD d text; COMMIT",
        "CREATE TABLE u (n int); INSERT INTO events VALUES (8, 8); SELECT count(*) FROM termflow.nodes",
        "CREATE MATERIALIZED VIEW v AS TABLE t; SELECT 1 / count(*) FROM termflow.views WHERE view_name = 'v'",
        "DROP TABLE archive; CREATE MATERIALIZED VIEW v AS TABLE t; CALL termflow.release_channels('v')",
    ],
    ids=[
        "correct_then_replace",
        "fill_then_replace",
        "replace_then_write",
        "skip",
        "epoch",
        "rename",
        "savepoint",
        "write_and_system_table",
        "assertion_on_system_table",
        "call",
    ],
)
def test_batch_of_third_release_succeeds(client, script, mode):
    try:
        for query in script.split("; ") if mode == "separate" else [script]:
            client.execute(query)
    except psycopg.Error as error:
        pytest.fail(f"SQLSTATE {error.sqlstate}: {error}")


@pytest.mark.parametrize("mode", ["separate", "query", "block"])
def test_new_view_reads_one_prefix_by_all_paths(cluster, client, mode):
    is_finished = threading.Event()

    def update_rows():
        with cluster.connect() as writer:
            while not is_finished.is_set():
                writer.execute("UPDATE t SET n = n + 1")

    script = "CREATE MATERIALIZED VIEW gap AS SELECT (SELECT sum(n) FROM t) - sum AS gap FROM total; TABLE gap"
    thread = threading.Thread(target=update_rows)
    thread.start()
    results = []
    try:
        for _ in range(10):
            results.append(run_script(client, script, mode)[-1])
            client.execute("DROP MATERIALIZED VIEW gap")
    finally:
        is_finished.set()
        thread.join()
    assert results == [[(0,)]] * 10


@pytest.mark.parametrize("mode", ["separate", "query"])
def test_new_view_has_a_time_in_whole_seconds(client, mode):
    script = "CREATE MATERIALIZED VIEW v AS SELECT now() = date_trunc('second', now()) FROM events; TABLE v"
    assert run_script(client, script, mode)[-1] == [(True,)]


@pytest.mark.parametrize("mode", ["separate", "query"])
@pytest.mark.parametrize(
    "rest", ["DROP TABLE archive; FLUSH", "CREATE MATERIALIZED VIEW w AS TABLE v"], ids=["flush", "new_dependent"]
)
def test_resumed_view_is_current(client, rest, mode):
    client.execute("CREATE MATERIALIZED VIEW v AS SELECT 10 / n FROM t WHERE id = 2")
    client.execute("UPDATE t SET n = 0; FLUSH")
    query = "TABLE v" if "FLUSH" in rest else "TABLE w"
    script = f"ALTER MATERIALIZED VIEW v SET (on_error = 'skip'); {rest}; {query}"
    assert run_script(client, script, mode)[-1] == []


@pytest.mark.parametrize("row_count", [10, 200_000])
def test_renamed_table_returns_a_large_result(client, row_count):
    client.execute(f"INSERT INTO events SELECT g, g FROM generate_series(2, {row_count}) g")
    results = run_script(client, "ALTER TABLE events RENAME TO u; TABLE u", "query")
    assert isinstance(results, list), results
    assert len(results[-1]) == row_count


@pytest.mark.parametrize("first_statement", ["SELECT 1", "DROP TABLE archive"])
def test_new_view_keeps_flushed_rows_from_retention(cluster, client, first_statement):
    client.execute("CREATE TABLE pings (n int) WITH (retention = '1 second')")
    client.execute("CREATE TABLE clock (n int) WITH (retention = '5 seconds')")
    with client.pipeline():
        client.execute(first_statement)
        client.execute("CREATE MATERIALIZED VIEW ping_count AS SELECT count(*) FROM pings")
        client.execute("INSERT INTO pings VALUES (1)")
        client.execute("FLUSH")
        client.execute("SELECT 1").fetchall()
        cluster.run_sql("INSERT INTO clock VALUES (1)")
        assert wait_until(lambda: not cluster.run_sql("TABLE clock"), 120)
    assert client.execute("TABLE ping_count").fetchall() == [(1,)]


@pytest.mark.parametrize("mode", ["query", "block"])
def test_concurrent_replacements_fail_only_with_40001(cluster, client, mode):
    def replace_view(session_index):
        with cluster.connect() as session:
            return [
                run_script(
                    session,
                    f"CREATE TABLE u_{session_index}_{index} (n int); "
                    f"CREATE OR REPLACE MATERIALIZED VIEW total WITH (rebuild) AS SELECT sum(n + {index}) FROM t",
                    mode,
                )
                for index in range(40)
            ]

    with ThreadPoolExecutor() as executor:
        results = [result for results in executor.map(replace_view, range(3)) for result in results]
    assert [result for result in results if isinstance(result, str) and result != "40001"] == []


@pytest.mark.parametrize(
    "script",
    [
        "DROP TABLE archive; ALTER TABLE events RENAME TO u; BEGIN; TABLE u; SELECT 1 / 0",
        "DROP TABLE archive; ALTER TABLE events RENAME TO archive; FLUSH; TABLE archive; SELECT 1 / 0",
        "DROP TABLE archive; ALTER TABLE events RENAME TO u; SELECT * FROM u, generate_series(1, 200000); SELECT 1 / 0",
        "DROP TABLE archive; CREATE MATERIALIZED VIEW v AS TABLE t; EXPLAIN ANALYZE MATERIALIZED VIEW v; SELECT 1 / 0",
        "DROP TABLE archive; CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT count(*) AS sum FROM t; "
        "SELECT * FROM termflow.get_epoch('total'); SELECT 1 / 0",
        "DROP TABLE archive; ALTER MATERIALIZED VIEW total SET (on_error = 'skip'); FLUSH; TABLE total; SELECT 1 / 0",
    ],
    ids=["block", "flush", "large_result", "explain_analyze", "epoch_of_replacement", "error_policy"],
)
def test_early_publication_keeps_a_dropped_table(client, script):
    assert run_script(client, script, "query") in ("22012", "40003")
    assert client.execute("TABLE archive").fetchall() == [(7,)]


@pytest.mark.parametrize("mode", ["separate", "query", "pipeline"])
@pytest.mark.parametrize(
    ("rows", "script"),
    [
        (
            [("renamed", "RUNNING"), ("v", "RUNNING")],
            "DROP MATERIALIZED VIEW doubled; ALTER MATERIALIZED VIEW total RENAME TO renamed; "
            "CREATE MATERIALIZED VIEW v AS TABLE t; SELECT view_name, state FROM termflow.views",
        ),
        (
            [(2,)],
            "DROP TABLE archive; ALTER MATERIALIZED VIEW total SET (parallelism = 2); FLUSH; "
            "SELECT count(*) FROM termflow.tasks WHERE view_name = 'total'",
        ),
        (
            [(5,), (10,)],
            "DROP TABLE archive; CREATE TABLE u (n int); INSERT INTO u VALUES (0), (1); "
            "UPDATE t SET n = 2 WHERE id = 2; CREATE MATERIALIZED VIEW v WITH (on_error = 'skip') AS "
            "SELECT 10 / n FROM (TABLE u UNION ALL SELECT n FROM t) numbers; CREATE VIEW w AS TABLE v; TABLE w",
        ),
        (
            [("u", 1)],
            "CREATE TABLE u (n int); INSERT INTO u VALUES (0); CREATE MATERIALIZED VIEW v AS TABLE u; "
            "SELECT input_name, sum(end_offset) FROM termflow.get_prefix('v') GROUP BY 1",
        ),
        (
            [(1, 0), (2, 2)],
            "DROP TABLE archive; ALTER TABLE events RENAME TO u; INSERT INTO u VALUES (2, 2); TABLE u",
        ),
        (
            [(2,)],
            "CREATE MATERIALIZED VIEW v WITH (on_error = 'skip') AS SELECT 10 / n FROM t; TABLE v; "
            "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT 2 * n / n FROM t; TABLE v",
        ),
    ],
    ids=["views", "tasks", "pending_writes", "prefix", "rename", "replaced_after_read"],
)
def test_batch_reads_like_separate_statements(client, rows, script, mode):
    assert sorted(run_script(client, script, mode)[-1], key=lambda row: row[0]) == rows
    assert [name for name in read_state(client)[1] if "replacement" in name] == []


def test_batch_returns_after_the_placement_of_its_parallelism(start_cluster):
    """With replicated coordinators, the placement's entry takes longer than the batch's next statement."""
    connection = start_cluster(coordinators=3).connect()
    connection.execute("CREATE TABLE t (id int); CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM t")
    for index in range(40):
        task_count = 1 + index % 2
        cursor = connection.execute(
            f"ALTER MATERIALIZED VIEW total SET (parallelism = {task_count}); SELECT count(*) FROM termflow.tasks"
        )
        cursor.nextset()
        assert cursor.fetchall() == [(task_count,)], index


def test_block_writes_and_reads_a_table_that_was_renamed_before_begin(client):
    script = "ALTER TABLE t RENAME TO u; BEGIN; UPDATE u SET n = 9 WHERE id = 1; TABLE u; COMMIT"
    assert run_script(client, script, "query")[-2] == [(1, 9), (2, 5)]
    assert client.execute("TABLE u ORDER BY 1").fetchall() == [(1, 9), (2, 5)]


def test_rollback_removes_a_view_that_a_read_has_started(client):
    expected = read_state(client)
    client.execute("BEGIN; CREATE MATERIALIZED VIEW v WITH (on_error = 'skip') AS SELECT 10 / n FROM t; SAVEPOINT s")
    for _ in range(2):
        assert client.execute("TABLE v").fetchall() == [(2,)]
        client.execute("ROLLBACK TO s")
    assert client.execute("TABLE v").fetchall() == [(2,)]
    client.execute("ROLLBACK")
    assert read_state(client) == expected


def test_write_after_a_replacement_suspends_it_with_its_earlier_rows(client):
    client.execute(
        "CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT sum(10 / n) FROM t WHERE id > 1; UPDATE t SET n = 0"
    )
    client.execute("FLUSH")
    assert client.execute("SELECT * FROM total, doubled").fetchall() == [(2, 4)]
    client.execute("DELETE FROM t; CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT count(*) AS sum FROM t")
    assert client.execute("SELECT * FROM total, doubled").fetchall() == [(0, 0)]


@pytest.mark.parametrize("mode", ["query", "pipeline"])
def test_last_write_is_the_position_of_the_preceding_write(client, mode):
    client.execute("CREATE TABLE u (n int) WITH (partitions = 1)")
    results = run_script(client, "INSERT INTO u VALUES (1); SHOW termflow.last_write; " * 3 + "SELECT 1", mode)
    assert results[1::2] == [[("0:1",)], [("0:2",)], [("0:3",)]]


@pytest.mark.open_bug("PROMISE-62")
def test_read_under_the_name_of_a_dropped_table_keeps_that_table(client):
    script = "DROP TABLE archive; ALTER TABLE events RENAME TO archive; BEGIN; TABLE archive; SELECT 1 / 0"
    assert run_script(client, script, "query") in ("22012", "40003")
    assert client.execute("TABLE archive").fetchall() == [(7,)]


@pytest.mark.open_bug("PROMISE-61")
def test_flushed_row_suspends_a_replacement_of_its_batch(client):
    script = (
        "CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT sum(10 / n) FROM t WHERE id > 1; UPDATE t SET n = 0; FLUSH"
    )
    assert isinstance(run_script(client, script, "query"), list)
