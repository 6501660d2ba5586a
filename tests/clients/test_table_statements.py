"""TRUNCATE and CREATE TABLE AS, as loaders and dbt send them."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from clients.outcomes import fetch_results, find_differences
from harness import wait_until
from support.servers import drop_schemas_and_roles

KEYS = ["", "PRIMARY KEY"]


@pytest.mark.parametrize("key", KEYS)
def test_truncate_matches_postgres(connection, postgres, key):
    script = f"""CREATE TABLE t (n int {key}, old text, label text NOT NULL DEFAULT 'x')
        |ALTER TABLE t DROP old, ADD w int DEFAULT 5
        |COMMENT ON TABLE t IS 'loads'|CREATE VIEW odd AS SELECT * FROM t WHERE n % 2 = 1|INSERT INTO t VALUES (1), (2)
        |BEGIN|TRUNCATE t|TABLE odd|INSERT INTO t VALUES (3)|TABLE t|ROLLBACK|TABLE t|TRUNCATE t; SELECT 1 / 0|TABLE t
        |BEGIN|TRUNCATE TABLE ONLY t RESTART IDENTITY CASCADE|INSERT INTO t VALUES (1), (5)|COMMIT|TABLE odd
        |INSERT INTO t VALUES (7); TRUNCATE t; INSERT INTO t VALUES (9); TRUNCATE t; INSERT INTO t VALUES (11)|TABLE odd
        |BEGIN|SAVEPOINT s|TRUNCATE t|ROLLBACK TO s|COMMIT|TABLE t|BEGIN READ ONLY|TRUNCATE t|ROLLBACK
        |TRUNCATE odd|TRUNCATE missing|CREATE ROLE ann; GRANT SELECT, DELETE ON t TO ann|SET ROLE ann|TRUNCATE t
        |RESET ROLE
        |GRANT TRUNCATE ON t TO ann; SET ROLE ann|TRUNCATE t|TABLE t|TABLE odd|DROP TABLE t|RESET ROLE
        |SELECT obj_description('t'::regclass, 'pg_class')|INSERT INTO t (n, label) VALUES (1, NULL)|DROP TABLE t"""
    try:
        assert find_differences(connection, postgres, script.split("|")) == ""
    finally:
        drop_schemas_and_roles(postgres)


@pytest.mark.parametrize("key", KEYS)
def test_views_follow_a_truncated_table(connection, key):
    connection.execute(f"""
        CREATE TABLE t (n int {key}); CREATE TABLE u (n int);
        INSERT INTO t VALUES (1), (2); INSERT INTO u VALUES (2), (3);
        CREATE MATERIALIZED VIEW total AS SELECT count(*), sum(n) FROM t;
        CREATE MATERIALIZED VIEW absent AS SELECT n, count FROM u, total WHERE n NOT IN (SELECT n FROM t)""")
    for change, expected in (
        ("TRUNCATE t", [(2, 0), (3, 0)]),
        ("INSERT INTO t VALUES (3)", [(2, 1)]),
        ("BEGIN; TRUNCATE t; INSERT INTO t VALUES (2), (4), (6); COMMIT", [(3, 3)]),
        ("BEGIN; TRUNCATE t; ROLLBACK", [(3, 3)]),
    ):
        connection.execute(change)
        connection.execute("FLUSH")
        assert connection.execute("TABLE absent ORDER BY n").fetchall() == expected, change


def test_truncate_of_a_stream_whose_rows_retention_has_removed(connection):
    connection.execute("""
        CREATE TABLE t (n int) WITH (partitions = 1, retention = '1 second');
        CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM t""")
    connection.execute("INSERT INTO t VALUES (1), (2)")
    assert wait_until(lambda: not connection.execute("TABLE t").fetchall(), 120)
    connection.execute("TRUNCATE t")
    assert connection.execute("TABLE total").fetchall() == [(0,)]
    query = "SELECT partition_count, retention_ms FROM termflow.relations WHERE relation_name = 't'"
    assert connection.execute(query).fetchall() == [(1, 1000)]


def test_insert_after_a_truncate_of_another_session_is_kept(cluster, connection):
    connection.execute("CREATE TABLE t (n int); CREATE MATERIALIZED VIEW v AS TABLE t")
    acknowledged = []

    def insert_rows():
        with cluster.connect() as writer:
            for n in range(300):
                outcome = fetch_results(writer, f"INSERT INTO t VALUES ({n})")
                assert outcome in ([("INSERT 0 1", [])], "40003")
                acknowledged.extend([] if outcome == "40003" else [n])

    with ThreadPoolExecutor() as executor:
        writes = executor.submit(insert_rows)
        assert wait_until(lambda: acknowledged or writes.done(), 60)
        removed = set(acknowledged)
        connection.execute("TRUNCATE t")
        # The insert that is running can precede the TRUNCATE.
        first_kept_index = len(acknowledged) + 1
        writes.result()
    connection.execute("FLUSH")
    rows = {n for (n,) in connection.execute("TABLE t")}
    assert rows >= set(acknowledged[first_kept_index:])
    assert not rows & removed
    assert {n for (n,) in connection.execute("TABLE v")} == rows


def test_repeated_truncate_with_a_write_id_keeps_later_rows(connection):
    connection.execute("CREATE TABLE keyed (n int PRIMARY KEY); CREATE TABLE stream (n int)")
    for _ in range(2):
        connection.execute("SET termflow.write_id = 'truncate-test:1'; TRUNCATE keyed")
        connection.execute("INSERT INTO keyed SELECT count(*) FROM keyed")
    assert connection.execute("TABLE keyed ORDER BY n").fetchall() == [(0,), (1,)]
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="write_id"):
        connection.execute("SET termflow.write_id = 'truncate-test:2'; TRUNCATE stream")


def test_create_table_as_matches_postgres(connection, postgres):
    script = """CREATE TABLE s (n int PRIMARY KEY, price numeric(6, 2), code varchar(3))
        |INSERT INTO s VALUES (1, 2.5, 'a'), (2, NULL, 'b')
        |CREATE TABLE a AS SELECT *, 1.5 AS rate, price * 2 AS twice, n::numeric(5, 1) AS cast_n, 'x' AS label FROM s
        |INSERT INTO a VALUES (NULL, 1.234, 'c', 123.456, 1.23456, 1.26, 'longer')|TABLE a
        |INSERT INTO a (code) VALUES ('long')
        |CREATE TABLE b (k) AS SELECT code, sum(price) FROM s GROUP BY code|TABLE b|CREATE TABLE b AS SELECT 1
        |CREATE TABLE IF NOT EXISTS b AS SELECT 1|CREATE TABLE c AS TABLE s WITH NO DATA|TABLE c
        |CREATE TABLE d AS SELECT 1 / (n - 2) FROM s|TABLE d|CREATE TABLE d AS SELECT n, n FROM s
        |CREATE TABLE d (x, y) AS SELECT 1
        |CREATE TABLE d AS SELECT n FROM s WHERE false|TABLE d|CREATE TABLE e AS VALUES (1); SELECT 1 / 0|TABLE e
        |BEGIN|CREATE TABLE e AS SELECT current_user::text AS name|CREATE TABLE f AS TABLE e|TABLE f|ROLLBACK|TABLE e
        |BEGIN|CREATE TABLE b_new AS (SELECT k FROM b WHERE k > 'a')|ALTER TABLE b RENAME TO b_old
        |ALTER TABLE b_new RENAME TO b|COMMIT
        |DROP TABLE b_old CASCADE|TABLE b|INSERT INTO s VALUES (3); CREATE TABLE g AS SELECT n FROM s; DELETE FROM s
        |TABLE g
        |CREATE ROLE ann; GRANT CREATE ON SCHEMA public TO ann; SET ROLE ann|CREATE TABLE h AS TABLE s
        |CREATE TABLE h AS SELECT 1
        |RESET ROLE; REVOKE CREATE ON SCHEMA public FROM ann; SET ROLE ann|CREATE TABLE i AS SELECT 1|RESET ROLE"""
    try:
        assert find_differences(connection, postgres, script.split("|")) == ""
    finally:
        drop_schemas_and_roles(postgres)


def test_create_table_as_takes_parameters_options_and_views(connection):
    connection.execute("CREATE MATERIALIZED VIEW v AS SELECT generate_series(1, 5) AS n")
    cursor = connection.execute("CREATE TABLE t WITH (partitions = 2) AS SELECT n FROM v WHERE n > %s", (3,))
    assert cursor.statusmessage == "SELECT 2"
    assert connection.execute("TABLE t ORDER BY n").fetchall() == [(4,), (5,)]
    query = "SELECT partition_count FROM termflow.relations WHERE relation_name = 't'"
    assert connection.execute(query).fetchall() == [(2,)]


def test_sink_and_index_continue_after_a_truncate(connection, postgres):
    postgres.execute("CREATE TABLE target (n int PRIMARY KEY)")
    url = f"postgresql://termflow@127.0.0.1:{postgres.info.port}/termflow"
    connection.execute("""
        CREATE TABLE t (n int); INSERT INTO t VALUES (1), (2);
        CREATE MATERIALIZED VIEW v AS SELECT DISTINCT n FROM t; CREATE INDEX by_n ON v (n)""")
    connection.execute(
        f"CREATE SINK s FROM v WITH (connector = 'postgres', url = '{url}', table = 'public.target', key = 'n')"
    )
    assert wait_until(lambda: postgres.execute("TABLE target ORDER BY n").fetchall() == [(1,), (2,)], 60)
    connection.execute("BEGIN; TRUNCATE t; INSERT INTO t VALUES (2), (3); COMMIT")
    assert wait_until(lambda: postgres.execute("TABLE target ORDER BY n").fetchall() == [(2,), (3,)], 60)
    assert connection.execute("SELECT indexname FROM pg_indexes").fetchall() == [("by_n",)]


def test_truncate_of_a_stream_keeps_its_write_ids(connection):
    connection.execute("CREATE TABLE t (n int); CREATE TABLE u (n int)")
    writes = [
        "SET termflow.write_id = 'kept-single:2'; INSERT INTO t VALUES (1), (2)",
        "SET termflow.write_id = 'kept-query:1'; INSERT INTO t VALUES (3); INSERT INTO u VALUES (3)",
        "SET termflow.write_id = 'kept-tx:1'; BEGIN; INSERT INTO t VALUES (4); INSERT INTO t VALUES (5), (6); COMMIT",
    ]
    expected = [fetch_results(connection, write) for write in writes]
    for truncation in ("TRUNCATE t", "BEGIN; TRUNCATE t; TRUNCATE t; COMMIT", "TRUNCATE t; TRUNCATE u"):
        connection.execute(truncation)
        assert [fetch_results(connection, write) for write in writes] == expected
        assert connection.execute("TABLE t").fetchall() == []
        assert connection.execute("TABLE u").fetchall() == ([] if "TRUNCATE u" in truncation else [(3,)])
    assert fetch_results(connection, writes[0].replace(":2", ":1")) == "22023"
    assert fetch_results(connection, writes[0].replace("(2)", "(7)")) == "22023"
    # The retry of a load truncates again, so its own write must not count as a repeat.
    for _ in range(2):
        connection.execute("TRUNCATE t; SET termflow.write_id = 'kept-load:1'; INSERT INTO t VALUES (8)")
        assert connection.execute("TABLE t").fetchall() == [(8,)]


def test_write_during_the_commit_of_a_truncate_keeps_its_id(start_cluster):
    cluster = start_cluster()
    cluster.run_sql("""
        CREATE TABLE t (n int); CREATE TABLE u (n int);
        CREATE MATERIALIZED VIEW input WITH (parallelism = 2) AS SELECT DISTINCT n FROM u;
        CREATE MATERIALIZED VIEW v AS TABLE t UNION ALL TABLE input""")
    # Only a view with several tasks has channels to hold.
    cluster.run_sql("CALL termflow.hold_channels('input', 100)")
    write = "SET termflow.write_id = 'loader:1'; INSERT INTO t VALUES (1); INSERT INTO u VALUES (1)"
    with ThreadPoolExecutor() as executor:
        truncation = executor.submit(cluster.run_sql, "TRUNCATE t; INSERT INTO u VALUES (0)")
        # The commit stores this row after it has copied the ids, and then waits for the held view.
        assert wait_until(lambda: cluster.run_sql("TABLE u") or truncation.done(), 30)
        cluster.run_sql(write)
        assert not truncation.done()
        cluster.run_sql("CALL termflow.release_channels('input')")
        truncation.result()
    cluster.run_sql(write)
    assert cluster.run_sql("TABLE t") == []
    assert cluster.run_sql("TABLE u ORDER BY n") == [(0,), (1,)]


@pytest.mark.parametrize("option", ["retention = '2 hours'", "partitions = 3"])
def test_truncate_does_not_revert_a_concurrent_option(cluster, connection, option):
    connection.execute("CREATE TABLE t (n int) WITH (partitions = 1, retention = '1 hour')")
    query = "SELECT partition_count, retention_ms FROM termflow.relations WHERE relation_name = 't'"
    connection.execute("BEGIN; TRUNCATE t")
    cluster.run_sql(f"ALTER TABLE t SET ({option})")
    expected = cluster.run_sql(query)
    assert fetch_results(connection, "COMMIT") == "40001"
    connection.execute("TRUNCATE t")
    assert cluster.run_sql(query) == expected


def test_views_of_a_refilled_stream_are_checked_on_its_new_rows(connection):
    connection.execute("CREATE TABLE t (n int); INSERT INTO t VALUES (1)")
    connection.execute("CREATE MATERIALIZED VIEW share AS SELECT 100 / count(n) FROM t")
    connection.execute("BEGIN; TRUNCATE t; INSERT INTO t VALUES (2), (3); COMMIT")
    assert connection.execute("TABLE share").fetchall() == [(50,)]
    assert fetch_results(connection, "TRUNCATE t; INSERT INTO t VALUES (NULL)") == "22012"
    assert connection.execute("TABLE t ORDER BY n").fetchall() == [(2,), (3,)]


def test_retry_of_create_table_as_does_not_repeat_later_writes(connection):
    connection.execute("CREATE TABLE t (n int)")
    insert = "INSERT INTO t VALUES (1)"
    for _ in range(2):
        connection.execute("DROP TABLE IF EXISTS empty")
        connection.execute(f"SET termflow.write_id = 'no-data:1'; CREATE TABLE empty AS TABLE t WITH NO DATA; {insert}")
        skippable = f"SET termflow.write_id = 'skipped:1'; CREATE TABLE IF NOT EXISTS copied AS TABLE t; {insert}"
        assert fetch_results(connection, skippable) == "0A000"
    assert connection.execute("TABLE t").fetchall() == [(1,)]


def test_computed_columns_of_create_table_as_keep_later_values(connection, postgres):
    script = """CREATE TABLE s (price numeric(6, 2), cost numeric(6, 2), code varchar(3), at timestamp(0))
        |CREATE FUNCTION same(code varchar) RETURNS varchar RETURN code
        |CREATE TABLE a AS SELECT *, lag(at) OVER () FROM (SELECT price::numeric, cost, same(code), at FROM s) x
        |INSERT INTO a VALUES (1.2345, 1.2345, 'longer', '2026-01-01 00:00:00.4', '2026-01-01 00:00:00.4')|TABLE a
        |CREATE TABLE b AS SELECT 'a'::char AS letter, 'a'::char(2) AS pair|INSERT INTO b VALUES ('b', 'b')|TABLE b
        |INSERT INTO b VALUES ('bb', 'b')"""
    assert find_differences(connection, postgres, script.split("|")) == ""
