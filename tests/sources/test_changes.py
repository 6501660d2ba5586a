"""A source's tables equal their PostgreSQL tables after every kind of change."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import wait_until
from sources.database import TIMEOUT_SECONDS, Replication

# PostgreSQL stores such a value out of line, and omits it from the updates that keep it.
LARGE_TEXT = "(SELECT string_agg(md5(i || '{}'), '') FROM generate_series(1, 300) i)"

VALUES = {
    "boolean": "true",
    "smallint": "-32768",
    "bigint": "9223372036854775807",
    "real": "0.1",
    "double precision": "1e-300",
    "numeric": "12345678901234567890.123456789012345678",
    "numeric(10,2)": "-0.05",
    "numeric(60,2)": "1.50",
    "numeric(5,-2)": "1200",
    "text": "a\tb\\N\r\n'ü€😀",
    "varchar(5)": "",
    "char(4)": "ab",
    "date": "0044-03-15 BC",
    "timestamp(3)": "infinity",
    "timestamptz": "1890-01-02 03:04:05.678901+05",
    "time": "24:00:00",
    "interval": "-1 year 2 mons -3 days 04:05:06.7",
    "interval day to second(2)": "1 day 00:00:01.25",
    "uuid": "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11",
    "bytea": "\\x00ff5c",
    "json": '{"b":  1, "a": null}',
    "jsonb": '{"b": 1.50, "a": ["\\n"]}',
    "integer[]": "{1,NULL}",
    "text[]": '{"a,b","NULL",NULL,""}',
    "mood": "happy",
    "price": "9.99",
    "cidr": "10.0.0.0/8",
}


def test_values_of_snapshot_and_stream(replication: Replication) -> None:
    server = replication.server
    server.run_sql("""
        CREATE TYPE mood AS ENUM ('happy'); CREATE DOMAIN price AS numeric(6,2);
        ALTER DATABASE termflow SET IntervalStyle = 'sql_standard'; ALTER DATABASE termflow SET bytea_output = escape;
        ALTER DATABASE termflow SET extra_float_digits = -3""")
    columns = ", ".join(f"c{index} {name}" for index, name in enumerate(VALUES))
    server.run_sql(f"CREATE TABLE t (id int PRIMARY KEY, {columns}, twice int GENERATED ALWAYS AS (2 * id) STORED)")
    literals = ", ".join(f"$${value}$$" for value in VALUES.values())
    server.run_sql(f"INSERT INTO t VALUES (1, {literals}); INSERT INTO t VALUES (2)")
    replication.create_source("t")
    server.run_sql(f"INSERT INTO t VALUES (3, {literals}); INSERT INTO t VALUES (4)")
    server.run_sql("ALTER DATABASE termflow RESET ALL")
    texts = ", ".join(f"c{index}::text" for index in range(len(VALUES)))
    replication.wait_until_equal(f"SELECT id, {texts} FROM t ORDER BY id")
    types = dict(
        replication.run_sql("SELECT column_name, data_type FROM information_schema.columns WHERE table_name = 't'")
    )
    assert "twice" not in types
    assert [types[f"c{list(VALUES).index(name)}"] for name in ("mood", "price")] == ["text", "numeric"]


def test_omitted_values_and_key_changes(replication: Replication) -> None:
    server = replication.server
    names = ("by_key", "by_index", "by_row")
    for name in names:
        server.run_sql(f"""
            CREATE TABLE {name} (id int, part numeric, n int NOT NULL, body text NOT NULL, tags text[],
                PRIMARY KEY (part, id));
            INSERT INTO {name} SELECT id, 1.0, id, {LARGE_TEXT.format("a")}, ARRAY[{LARGE_TEXT.format("b")}]
            FROM generate_series(1, 5) id""")
    server.run_sql("""
        CREATE UNIQUE INDEX by_n ON by_index (n) INCLUDE (id); ALTER TABLE by_index REPLICA IDENTITY USING INDEX by_n;
        ALTER TABLE by_row REPLICA IDENTITY FULL""")
    replication.create_source(*names)
    replication.run_sql("""
        DROP TABLE by_key;
        CREATE TABLE by_key (id int, part numeric, n int, body text NOT NULL, tags text[]) FROM pg TABLE 'by_key'""")
    replication.wait_until_equal("SELECT count(*) FROM by_key")
    for statements in (
        "UPDATE {0} SET n = n + 10",
        "UPDATE {0} SET id = id + 100 WHERE id < 3",
        "UPDATE {0} SET part = 1.00",
        "UPDATE {0} SET n = n + 10; UPDATE {0} SET id = -id; UPDATE {0} SET tags = NULL WHERE id = -3",
        "UPDATE {0} SET id = 0 WHERE id = -4; UPDATE {0} SET id = -4 WHERE id = -5;"
        " UPDATE {0} SET id = -5 WHERE id = 0",
        f"INSERT INTO {{0}} VALUES (7, 2, 7, {LARGE_TEXT.format('c')}); UPDATE {{0}} SET id = 8, n = 8 WHERE id = 7",
        "DELETE FROM {0} WHERE id = -3; UPDATE {0} SET id = -3 WHERE id = 8; DELETE FROM {0} WHERE id = -101",
        "UPDATE {0} SET n = n + 100; TRUNCATE {0}; INSERT INTO {0} VALUES (-3, 2, 0, 'short')",
    ):
        for name in names:
            server.run_sql(statements.format(name))
        for name in names:
            replication.wait_until_equal(f"SELECT id, part::text, n, md5(body), md5(tags[1]) FROM {name} ORDER BY id")


def test_key_stored_out_of_line(replication: Replication) -> None:
    replication.server.run_sql("""
        CREATE TABLE t (name text PRIMARY KEY, n int); ALTER TABLE t ALTER name SET STORAGE EXTERNAL;
        INSERT INTO t VALUES (repeat('key', 800), 1)""")
    replication.create_source("t")
    for statement in ("UPDATE t SET n = 2", "UPDATE t SET name = name || 'x'", "DELETE FROM t"):
        replication.server.run_sql(statement)
        replication.wait_until_equal("TABLE t")


def test_large_transactions_are_atomic(replication: Replication) -> None:
    server = replication.server
    server.run_sql("CREATE TABLE a (id int PRIMARY KEY, n int, note text); CREATE TABLE b (id int PRIMARY KEY, n int)")
    replication.create_source("a", "b")
    query = "SELECT (SELECT count(*) FROM a) AS a_count, (SELECT sum(n) FROM a) AS a_sum, (SELECT sum(n) FROM b) AS b"
    replication.run_sql(f"CREATE MATERIALIZED VIEW v AS {query}")
    states = server.run_sql(query)

    def has_new_state() -> bool:
        seen = replication.run_sql("TABLE v") + replication.run_sql(query)
        assert set(seen) <= set(states[-2:])
        return set(seen) == {states[-1]}

    for statements in (
        "INSERT INTO a SELECT id, 1, md5(id::text) FROM generate_series(1, 300000) id; INSERT INTO b VALUES (1, 1)",
        "UPDATE b SET n = 2; UPDATE a SET n = 2",
        "TRUNCATE a, b; INSERT INTO a VALUES (7, 7); INSERT INTO b VALUES (3, 3)",
    ):
        server.run_sql(statements)
        states.extend(server.run_sql(query))
        assert wait_until(has_new_state, TIMEOUT_SECONDS, 0.01)


def test_tables_go_on_while_a_snapshot_waits(replication: Replication) -> None:
    server = replication.server
    server.run_sql("CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int PRIMARY KEY); INSERT INTO b VALUES (1)")
    replication.create_source("a")
    server.run_sql("ALTER PUBLICATION p ADD TABLE b")
    with server.connect() as writer, ThreadPoolExecutor() as executor:
        # A slot is created only after the open transactions have ended.
        writer.execute("BEGIN; INSERT INTO b VALUES (2)")
        replication.run_sql("CREATE TABLE b FROM pg TABLE 'b'")
        creation = executor.submit(
            replication.run_sql, "CREATE MATERIALIZED VIEW v AS SELECT id FROM a JOIN b USING (id)"
        )
        assert wait_until(lambda: server.run_sql("SELECT 1 FROM pg_replication_slots WHERE temporary"), TIMEOUT_SECONDS)
        server.run_sql("INSERT INTO a VALUES (1), (2), (3); INSERT INTO b VALUES (3)")
        replication.wait_until_equal("SELECT id FROM a ORDER BY id")
        replication.wait_for_source("state = 'SNAPSHOTTING'")
        assert not creation.done()
        writer.execute("COMMIT")
        creation.result()
    assert replication.run_sql("SELECT id FROM v ORDER BY id") == [(1,), (2,), (3,)]


def test_idle_tables_retain_no_log(replication: Replication) -> None:
    server = replication.server
    server.run_sql("CREATE TABLE t (id int PRIMARY KEY)")
    replication.create_source("t")
    server.run_sql("CREATE TABLE unpublished AS SELECT generate_series(1, 100000)")
    server.run_sql("CREATE DATABASE other")
    ((lsn,),) = server.run_sql("SELECT pg_current_wal_lsn()")
    query = f"SELECT confirmed_flush_lsn >= '{lsn}' FROM pg_replication_slots"
    assert wait_until(lambda: server.run_sql(query) == [(True,)], TIMEOUT_SECONDS)
    replication.wait_for_source("lag_bytes = 0")


def test_inheritance_and_partitions(replication: Replication) -> None:
    server = replication.server
    server.run_sql("""
        CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (PRIMARY KEY (id)) INHERITS (parent);
        CREATE TABLE whole (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF whole FOR VALUES FROM (0) TO (10); CREATE TABLE high PARTITION OF whole DEFAULT;
        INSERT INTO parent VALUES (1); INSERT INTO child VALUES (2); INSERT INTO whole VALUES (1), (2), (11)""")
    replication.create_source("parent")
    server.run_sql("ALTER PUBLICATION p ADD TABLE whole")
    assert "0A000" in replication.cluster.try_sql("CREATE TABLE whole FROM pg TABLE 'whole'")
    replication.run_sql("CREATE TABLE low FROM pg TABLE 'low'; CREATE TABLE high FROM pg TABLE 'high'")
    replication.wait_for_rows("TABLE high", [(11,)])
    server.run_sql("INSERT INTO child VALUES (3); INSERT INTO parent VALUES (4); UPDATE whole SET id = 12 WHERE id = 1")
    replication.wait_until_equal("SELECT 0, id FROM low UNION ALL SELECT 1, id FROM high ORDER BY 2")
    replication.wait_for_rows("SELECT id FROM parent ORDER BY id", [(1,), (4,)])
    server.run_sql(
        "ALTER TABLE whole DETACH PARTITION low; ALTER TABLE whole ATTACH PARTITION low FOR VALUES FROM (0) TO (10)"
    )
    assert "publication" in replication.wait_for_table_stop("low")


def test_table_without_key(replication: Replication) -> None:
    server = replication.server
    server.run_sql("CREATE TABLE events (n int, note text); INSERT INTO events VALUES (1, NULL), (1, NULL)")
    replication.create_source("events")
    query = "SELECT n, note, count(*) FROM events GROUP BY n, note"
    replication.run_sql(f"CREATE MATERIALIZED VIEW v AS {query}")
    for statement in ("INSERT INTO events VALUES (1, NULL), (2, 'a'), (2, 'a')", "TRUNCATE events") * 2:
        server.run_sql(f"{statement}; INSERT INTO events VALUES (2, 'a')")
        replication.wait_until_equal("SELECT * FROM events ORDER BY n")
        replication.wait_for_rows("SELECT * FROM v ORDER BY n", server.run_sql(f"{query} ORDER BY n"))
    server.run_sql("""
        ALTER TABLE events REPLICA IDENTITY FULL; UPDATE events SET n = 3;
        ALTER TABLE events REPLICA IDENTITY DEFAULT""")
    assert "has no key" in replication.wait_for_table_stop("events")
    replication.run_sql("ALTER TABLE events RESUME")
    replication.wait_for_rows("TABLE v", [(3, "a", 1)])


def test_tables_go_on_while_a_snapshot_fails(replication: Replication) -> None:
    server = replication.server
    server.run_sql("CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int PRIMARY KEY); INSERT INTO b VALUES (1)")
    replication.create_source("a")
    assert wait_until(lambda: len(server.run_sql("TABLE pg_replication_slots")) == 1, TIMEOUT_SECONDS)
    server.run_sql("""
        ALTER PUBLICATION p ADD TABLE b;
        SELECT pg_create_physical_replication_slot('filler_' || i)
        FROM generate_series(2, current_setting('max_replication_slots')::int) i""")
    replication.run_sql("CREATE TABLE b FROM pg TABLE 'b'")
    replication.wait_for_source("state = 'FAILING' AND last_error LIKE '%max_replication_slots%'")
    assert "max_replication_slots" in replication.cluster.try_sql("TABLE b")
    server.run_sql("INSERT INTO a SELECT generate_series(1, 100000)")
    replication.wait_until_equal("SELECT count(*) FROM a")
    replication.wait_for_source("lag_bytes = 0")
    server.run_sql("SELECT pg_drop_replication_slot('filler_2')")
    replication.wait_for_source("state = 'RUNNING'")
    assert replication.run_sql("TABLE b") == [(1,)]


def test_block_reads_one_commit(replication: Replication, connection: psycopg.Connection) -> None:
    server = replication.server
    server.run_sql("""
        CREATE TABLE a (id int PRIMARY KEY, n int); CREATE TABLE b (LIKE a INCLUDING ALL);
        INSERT INTO a VALUES (1, 100); INSERT INTO b VALUES (1, 0)""")
    replication.create_source("a", "b")
    connection.execute("BEGIN")
    assert connection.execute("SELECT n FROM a").fetchall() == [(100,)]
    server.run_sql("UPDATE a SET n = 90; UPDATE b SET n = 10")
    replication.run_sql("CREATE TABLE c FROM pg TABLE 'b'")
    replication.wait_for_rows("SELECT n FROM c", [(10,)])
    assert connection.execute("SELECT n FROM b WHERE id = 1").fetchall() == [(0,)]
    assert connection.execute("SELECT a.n, b.n FROM a, b").fetchall() == [(100, 0)]
    with pytest.raises(psycopg.errors.SerializationFailure):
        connection.execute("TABLE c")


def test_postgis_columns_keep_their_types(replication: Replication) -> None:
    insertion = """INSERT INTO t SELECT {}, 'POINT(7 51)', 'SRID=3857;LINESTRING(0 0,3 4)',
        ARRAY['POINT(8 50)', 'POINT(9 50)']::geography[]"""
    replication.server.run_sql("CREATE EXTENSION postgis")
    replication.server.run_sql("CREATE TABLE t (id int PRIMARY KEY, a geography(Point), b geometry, c geography[])")
    replication.server.run_sql(insertion.format(1))
    replication.create_source("t")
    replication.wait_until_equal("SELECT count(*) FROM t")
    replication.server.run_sql(insertion.format(2))
    replication.wait_until_equal("SELECT id, round(ST_Distance(a, c[2])), ST_Length(b), ST_SRID(b) FROM t ORDER BY 1")
    replication.wait_until_equal("SELECT pg_typeof(a)::text, pg_typeof(b)::text, pg_typeof(c)::text FROM t")
