"""DECLARE, FETCH, MOVE and CLOSE, as statements and through psycopg and postgres_fdw."""

import psycopg
import pytest

from clients.outcomes import find_differences

SETUP = "CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 9)"
DECLARE = "DECLARE c NO SCROLL CURSOR FOR SELECT n FROM t ORDER BY n"
HOLD = "DECLARE h NO SCROLL CURSOR WITH HOLD FOR SELECT n FROM t ORDER BY n"
SCRIPTS = {
    "directions": f"""BEGIN|{DECLARE}|FETCH 0 c|MOVE 0 c|FETCH FIRST c|FETCH c|FETCH NEXT FROM c|MOVE 0 c
        |FETCH RELATIVE 2 IN c
        |MOVE ABSOLUTE 6 c|MOVE FORWARD c|FETCH FORWARD 5 c|FETCH ALL c|MOVE 0 c|FETCH 0 c|CLOSE c|{DECLARE}|MOVE 3 c
        |FETCH ABSOLUTE 20 c|MOVE ALL c|CLOSE ALL|FETCH c|ROLLBACK""",
    "backward": "|".join(
        f"BEGIN|{DECLARE}|FETCH 2 c|FETCH {direction} c|ROLLBACK"
        for direction in ("PRIOR", "-1", "BACKWARD ALL", "FIRST", "LAST", "0", "ABSOLUTE 2", "RELATIVE 0")
    ),
    "lifetime": f"""{DECLARE}|{DECLARE}; FETCH 2 c|FETCH c|CLOSE c|BEGIN|{DECLARE}|{DECLARE}|FETCH c|ROLLBACK|FETCH c
        |BEGIN|{DECLARE}|{HOLD}|FETCH h|COMMIT|FETCH c|FETCH h|BEGIN|FETCH h|ROLLBACK|SELECT 1 / 0|FETCH h
        |DISCARD ALL|FETCH h
        |BEGIN|{HOLD}|ROLLBACK|FETCH h|{HOLD}; SELECT 1 / 0|FETCH h|{HOLD}|DROP TABLE t|FETCH ALL h""",
    "savepoints": f"""BEGIN|{DECLARE}|SAVEPOINT s|{HOLD}|FETCH c|SELECT 1 / 0|FETCH c|ROLLBACK TO s|FETCH c|FETCH h
        |ROLLBACK""",
    "writes": f"""BEGIN|INSERT INTO t VALUES (10)|{DECLARE}|DELETE FROM t WHERE n > 2|FETCH ALL c|COMMIT
        |INSERT INTO t VALUES (3); {DECLARE}; UPDATE t SET n = n + 10; FETCH ALL c|TABLE t""",
}


@pytest.mark.parametrize("name", SCRIPTS)
def test_statements_match_postgres(connection, postgres, name):
    assert find_differences(connection, postgres, [SETUP, *SCRIPTS[name].split("|")]) == ""


def test_cursor_after_a_flush_is_declared_once(connection):
    connection.execute(f"{SETUP}; CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t")
    cursor = connection.execute("DELETE FROM t WHERE n > 4; FLUSH; DECLARE c CURSOR FOR TABLE v; FETCH c")
    while cursor.nextset():
        pass
    assert cursor.fetchall() == [(4,)]


@pytest.mark.parametrize(("is_binary", "is_held"), [(False, False), (True, True)])
def test_named_cursor_of_psycopg(connection, is_binary, is_held):
    with connection.transaction(), connection.cursor("rows", binary=is_binary, withhold=is_held) as cursor:
        cursor.execute("SELECT n, n::text AS label FROM generate_series(1, %s::int) n ORDER BY n", (10_000,))
        assert [column.name for column in cursor.description] == ["n", "label"]
        assert cursor.fetchmany(2) == [(1, "1"), (2, "2")]
        cursor.scroll(4095)
        assert list(cursor) == [(n, str(n)) for n in range(4098, 10_001)]


def test_result_above_the_buffer_is_computed_while_it_is_fetched(connection):
    connection.execute("CREATE TABLE t (n int); INSERT INTO t SELECT generate_series(1, 100000)")
    query = "SELECT n, repeat('x', 1000) || n FROM t"
    with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="WITH HOLD"):
        connection.execute(f"DECLARE h CURSOR WITH HOLD FOR {query}")
    with connection.transaction(), connection.cursor("rows") as cursor:
        cursor.itersize = 7000
        assert sorted(n for n, _ in cursor.execute(query)) == list(range(1, 100_001))


def test_cursor_needs_select(connection):
    connection.execute(f"{SETUP}; CREATE ROLE ann; SET ROLE ann")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        connection.execute(HOLD)


def test_postgres_fdw_reads_a_view(connection, postgres):
    connection.execute("""
        CREATE TABLE t (n int); INSERT INTO t SELECT generate_series(1, 250);
        CREATE MATERIALIZED VIEW v AS SELECT n, n * n AS square FROM t""")
    with postgres.transaction(force_rollback=True):
        postgres.execute(f"""
            CREATE EXTENSION postgres_fdw;
            CREATE SERVER streaming FOREIGN DATA WRAPPER postgres_fdw
              OPTIONS (host '127.0.0.1', port '{connection.info.port}', dbname 'termflow');
            CREATE USER MAPPING FOR CURRENT_USER SERVER streaming OPTIONS (user 'termflow');
            CREATE FOREIGN TABLE v (n int, square int) SERVER streaming""")
        assert postgres.execute("TABLE v ORDER BY n").fetchall() == [(n, n * n) for n in range(1, 251)]
        query = "SELECT (SELECT square FROM v WHERE n = k) FROM generate_series(2, 4) k"
        assert postgres.execute(query).fetchall() == [(4,), (9,), (16,)]
