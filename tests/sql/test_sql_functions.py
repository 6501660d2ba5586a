"""SQL functions: results, errors and privileges against PostgreSQL, and their life in the catalog."""

import subprocess
from pathlib import Path

import psycopg
import pytest

from sql.comparison import fetch_outcome
from support.servers import drop_schemas_and_roles

SETUP = """
    CREATE TABLE rates (lane int PRIMARY KEY, price numeric(8, 2), note text);
    CREATE TABLE loads (id int PRIMARY KEY, lane int, weight int, label varchar(10));
    INSERT INTO rates VALUES (1, 2.50, 'a'), (2, 4.00, NULL), (3, NULL, 'c');
    INSERT INTO loads VALUES (1, 1, 10, '7'), (2, 1, 0, 'x'), (3, 2, 30, NULL), (4, NULL, NULL, ''), (5, 9, 7, '12');
    CREATE FUNCTION plus(a int, b int DEFAULT 100) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT a + $2';
    CREATE FUNCTION twice(int) RETURNS bigint RETURN plus($1, $1);
    CREATE FUNCTION or_zero(n int) RETURNS int STRICT PARALLEL SAFE RETURN coalesce(n, 0);
    CREATE FUNCTION to_int(t text) RETURNS int AS $$ SELECT CASE WHEN t ~ '^[0-9]+$' THEN t::int END; $$ LANGUAGE SQL;
    CREATE FUNCTION kind(int) RETURNS text RETURN 'int';
    CREATE FUNCTION kind(numeric) RETURNS text RETURN 'numeric';
    CREATE FUNCTION kind(text) RETURNS text RETURN 'text';
    CREATE FUNCTION kind(varchar) RETURNS text RETURN 'varchar';
    CREATE FUNCTION kind(double precision) RETURNS text RETURN 'double';
    CREATE FUNCTION round(double precision, int) RETURNS numeric RETURN round($1::numeric, $2);
    CREATE FUNCTION abs(int) RETURNS int RETURN -1;
    CREATE FUNCTION rounded(x numeric(4, 1)) RETURNS int RETURN x;
    CREATE FUNCTION price_of(lane int) RETURNS numeric LANGUAGE sql STABLE
      BEGIN ATOMIC SELECT CASE WHEN true THEN price END FROM rates WHERE lane = price_of.lane; END;
    CREATE FUNCTION heaviest(l int) RETURNS int LANGUAGE sql
      AS 'SELECT id FROM loads WHERE lane = l ORDER BY weight DESC';
    CREATE FUNCTION count_above(w bigint) RETURNS bigint RETURNS NULL ON NULL INPUT
      RETURN (SELECT count(w) FROM loads WHERE weight > w);
    CREATE FUNCTION cost(l int, w int) RETURNS numeric RETURN price_of(l) * w;
    CREATE FUNCTION on_lane(l int, n int = 10) RETURNS TABLE (load_id bigint, kg int) LANGUAGE sql STABLE
      AS 'SELECT id, weight FROM loads WHERE lane = l ORDER BY weight DESC LIMIT n';
    CREATE FUNCTION up_to(n int) RETURNS SETOF int STRICT LANGUAGE sql AS 'SELECT generate_series(1, coalesce(n, 2))';
    CREATE FUNCTION cheap(p numeric) RETURNS SETOF rates LANGUAGE sql AS 'SELECT * FROM rates WHERE price < p';
    CREATE FUNCTION has(list int[], n int) RETURNS boolean RETURN n = ANY (list)"""
QUERIES = [
    "SELECT id, plus(weight), plus(weight, id), twice(lane), or_zero(weight), to_int(label) FROM loads",
    "SELECT plus(b => 1, a => 5), plus(1, b := 2), plus('4'), to_int('x'), or_zero(NULL), rounded(2.46)",
    "SELECT kind(1), kind(1::smallint), kind(1::bigint), kind(1.5), kind('a'), kind(NULL), kind(1::real)",
    "SELECT kind(label), kind(label || ''), round(weight / 7::float8, 2), round(weight / 7.0, 1) FROM loads",
    "SELECT public.abs(3), pg_catalog.abs(-3), abs(weight) FROM loads",
    "SELECT id, price_of(lane), heaviest(lane), count_above(weight), cost(lane, weight) FROM loads",
    "SELECT lane, price_of(lane), plus(max(id), lane), count_above(sum(weight)) FROM loads GROUP BY lane",
    "SELECT plus(lane, 1), price_of(lane + 1), count(*) FROM loads GROUP BY 1, lane + 1",
    "SELECT price_of(lane), sum(cost(lane, weight)) FROM loads GROUP BY price_of(lane) HAVING twice(min(id)) > 0",
    "SELECT twice(lane), count_above(lane), count(*) FROM loads GROUP BY ROLLUP (twice(lane), lane)",
    "SELECT id, count_above(rank() OVER (ORDER BY id)), sum(price_of(lane)) OVER (ORDER BY id) FROM loads",
    "SELECT id, CASE WHEN weight <> 0 THEN count_above(100 / weight) END FROM loads",
    "SELECT id, (SELECT max(cost(r.lane, l.weight)) FROM rates r) FROM loads l",
    "SELECT id, r.lane FROM loads l LEFT JOIN rates r ON r.price = price_of(l.lane)",
    "SELECT id FROM loads WHERE price_of(heaviest(lane)) > 1 AND has(ARRAY[1, 3], id)",
    "SELECT r.lane, o.* FROM rates r, on_lane(r.lane, 1) o",
    "SELECT r.lane, kg FROM rates r LEFT JOIN LATERAL on_lane(l => r.lane + 0) ON true",
    "SELECT * FROM on_lane((SELECT min(lane) FROM rates)) AS o (a, b)",
    "SELECT id, n FROM loads, up_to(lane) n",
    "SELECT lane, price, p FROM cheap(3), plus(lane) p",
    "SELECT count(*) FROM loads a JOIN on_lane(1) b ON a.id = b.load_id JOIN on_lane(2) c ON true",
]
STATEMENTS = [
    "SELECT plus()",
    "SELECT plus(1, 2, 3)",
    "SELECT plus(1.5)",
    "SELECT plus(c => 1)",
    "SELECT plus(2147483647)",
    "SELECT plus(DISTINCT 1)",
    "SELECT plus(1) OVER ()",
    "SELECT pg_catalog.plus(1)",
    "SELECT missing.plus(1)",
    "SELECT plus(weight) FROM loads GROUP BY lane",
    "SELECT price_of(weight) FROM loads GROUP BY lane",
    'TABLE "plus(integer, integer)"',
    "CREATE FUNCTION plus(int, int) RETURNS int RETURN 1",
    "CREATE FUNCTION f() RETURNS int AS 'SELECT 1'",
    "CREATE FUNCTION f() RETURNS int LANGUAGE sql",
    "CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1' RETURN 1",
    "CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1, 2'",
    "CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT true'",
    "CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT NULL'",
    "CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT (1'",
    "CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT $1'",
    "CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT x'",
    "CREATE FUNCTION f() RETURNS int STABLE IMMUTABLE RETURN 1",
    "CREATE FUNCTION f() RETURNS int FAST RETURN 1",
    "CREATE FUNCTION f() RETURN 1",
    "CREATE FUNCTION f(a int, a int) RETURNS int RETURN 1",
    "CREATE FUNCTION f(a int = 1, b int) RETURNS int RETURN 1",
    "CREATE FUNCTION f(a int = true) RETURNS int RETURN 1",
    "CREATE FUNCTION f(a unheard) RETURNS int RETURN 1",
    "CREATE FUNCTION missing.f() RETURNS int RETURN 1",
    "CREATE OR REPLACE FUNCTION plus(a int, b int = 1) RETURNS bigint RETURN 1",
    "CREATE OR REPLACE FUNCTION plus(x int, b int = 1) RETURNS int RETURN 1",
    "CREATE OR REPLACE FUNCTION plus(a int, b int) RETURNS int RETURN 1",
    "CREATE OR REPLACE FUNCTION plus(a int, b int = 5) RETURNS int RETURN a * b",
    "SELECT plus(3), twice(4)",
    "CREATE FUNCTION plus(a int) RETURNS int RETURN 0",
    "SELECT plus(3)",
    "UPDATE loads SET weight = twice(id) WHERE or_zero(lane) = 1 RETURNING twice(weight)",
    "INSERT INTO loads VALUES (twice(4), heaviest(1))",
    "TABLE loads",
    "DROP FUNCTION kind",
    "DROP FUNCTION kind(date)",
    "DROP FUNCTION IF EXISTS kind(date), missing.f, kind(x int4), kind(varchar(3))",
    "SELECT kind(1), kind('a'::varchar)",
    "DROP FUNCTION price_of",
    "DROP TABLE rates",
    "ALTER TABLE rates DROP COLUMN price",
    "ALTER TABLE rates RENAME price TO cents",
    "ALTER TABLE rates RENAME TO prices",
    "SELECT cost(1, 2)",
    "DROP FUNCTION price_of CASCADE",
    "SELECT cost(1, 2)",
    "BEGIN",
    "CREATE FUNCTION staged(n int) RETURNS int RETURN twice(n)",
    "DROP FUNCTION has",
    "SELECT staged(3)",
    "ROLLBACK",
    "SELECT staged(3)",
    """SELECT proname, proisstrict, proretset, provolatile, pronargs, pronargdefaults, proargtypes
       FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace WHERE nspname = 'public'""",
    """SELECT relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
       WHERE nspname = 'public' AND relkind = 'v'""",
    "CREATE FUNCTION btrim(varchar) RETURNS text RETURN 'own'",
    "CREATE FUNCTION timezone(varchar, timestamp) RETURNS text RETURN 'own'",
    """CREATE FUNCTION "substring"(varchar, int) RETURNS text RETURN 'own'""",
    "SELECT trim(label), btrim(label), substring(label FROM 2), substring(label, 2) FROM loads",
    "SELECT timestamp '2026-01-01' AT TIME ZONE 'UTC'::varchar",
    "CREATE FUNCTION noon() RETURNS timestamptz RETURN timestamptz '2026-01-01 12:00'",
    "CREATE FUNCTION local_noon() RETURNS timestamptz LANGUAGE sql AS $$SELECT timestamptz '2026-01-01 12:00'$$",
    "SET TIME ZONE 'Asia/Tokyo'",
    "SELECT noon(), local_noon()",
]
ACCESS_STATEMENTS = [
    "CREATE ROLE ann; CREATE ROLE etl; CREATE SCHEMA util AUTHORIZATION etl",
    "CREATE FUNCTION util.plus(a int, b int) RETURNS int RETURN 0; CREATE FUNCTION util.one() RETURNS int RETURN 1",
    "CREATE VIEW total AS SELECT plus(1, 2), util.plus(1, 2) AS other",
    "SET search_path = util, public",
    "SELECT plus(1, 2), plus(1), public.plus(1, 2), twice(1), * FROM total",
    "RESET search_path; SET ROLE ann",
    "SELECT twice(1)",
    "SELECT util.one()",
    "SELECT price_of(1)",
    "CREATE FUNCTION f() RETURNS int RETURN 1",
    "DROP FUNCTION has",
    "ALTER FUNCTION has OWNER TO ann",
    "RESET ROLE; GRANT SELECT ON rates TO ann; GRANT USAGE ON SCHEMA util TO ann",
    "REVOKE EXECUTE ON FUNCTION plus(int, int), util.one FROM PUBLIC; SET ROLE ann",
    "SELECT cost(1, 2)",
    "SELECT util.one()",
    "SELECT twice(1)",
    "RESET ROLE; GRANT ALL ON ALL TABLES IN SCHEMA public TO ann; SET ROLE ann",
    "SELECT plus(1)",
    "RESET ROLE; GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA public TO ann; SET ROLE ann",
    "SELECT twice(1)",
    "RESET ROLE",
    "GRANT SELECT ON FUNCTION has TO ann",
    "GRANT EXECUTE ON rates TO ann",
    "ALTER DEFAULT PRIVILEGES FOR ROLE etl REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC",
    "SET ROLE etl; CREATE FUNCTION util.two() RETURNS int RETURN 2; SET ROLE ann",
    "SELECT util.two()",
    "RESET ROLE; ALTER FUNCTION util.two() OWNER TO ann; ALTER FUNCTION plus(int, int) SET SCHEMA public",
    "ALTER FUNCTION util.plus SET SCHEMA public",
    "ALTER SCHEMA util RENAME TO tools; ALTER FUNCTION has SET SCHEMA tools",
    "SELECT tools.two(), tools.has('{1}', 1), * FROM total",
    "SELECT proname, proacl FROM pg_proc WHERE proname IN ('one', 'two', 'twice')",
    "DROP ROLE ann",
    "DROP SCHEMA tools",
    "DROP SCHEMA tools CASCADE",
    "TABLE total",
]


def find_differences(connection, postgres, statements):
    outcomes = [(text, fetch_outcome(connection, text), fetch_outcome(postgres, text)) for text in statements]
    return [f"{text}: {actual} != {expected}" for text, actual, expected in outcomes if actual != expected]


@pytest.fixture
def servers(connection, postgres):
    for server in (connection, postgres):
        server.execute(SETUP)
    yield connection, postgres
    postgres.execute("RESET ROLE")
    drop_schemas_and_roles(postgres)


def test_queries_and_definitions_match_postgres(servers):
    assert all(not isinstance(fetch_outcome(servers[1], query), str) for query in QUERIES)
    assert "\n".join(find_differences(*servers, QUERIES + STATEMENTS)) == ""


def test_schemas_and_privileges_match_postgres(servers):
    assert "\n".join(find_differences(*servers, ACCESS_STATEMENTS)) == ""


def test_statement_parameters_are_not_those_of_the_body(servers):
    for server in servers:
        query = "SELECT plus(%s, id), %s, has(%s, id), kg FROM loads, on_lane(%s, %s) WHERE id = 1"
        assert server.execute(query, (5, "text", [1, 2], 1, 1)).fetchall() == [(6, "text", True, 10)]


@pytest.mark.parametrize("is_in_block", [False, True])
def test_views_follow_their_input_and_a_replaced_function(servers, is_in_block):
    connection, postgres = servers
    queries = [QUERIES[index] for index in (0, 5, 6, 15)]
    for index, query in enumerate(queries):
        names = ", ".join(f"c{number}" for number in range(len(postgres.execute(query).description)))
        connection.execute(f"CREATE MATERIALIZED VIEW v{index} ({names}) AS {query}")
    for change in (
        "INSERT INTO loads VALUES (6, 3, 50, '1'); DELETE FROM loads WHERE id = 1",
        "UPDATE rates SET price = 9 WHERE lane = 3",
        "CREATE OR REPLACE FUNCTION plus(a int, b int = 7) RETURNS int RETURN a - b",
        """CREATE OR REPLACE FUNCTION price_of(lane int) RETURNS numeric RETURN (SELECT max(price) FROM rates) + lane;
           UPDATE rates SET price = 11 WHERE lane = 3""",
        "UPDATE loads SET weight = weight + 1",
    ):
        for server in servers:
            server.execute("; ".join(f"BEGIN; {part}; COMMIT" for part in change.split(";")) if is_in_block else change)
        connection.execute("FLUSH")
        for index, query in enumerate(queries):
            assert fetch_outcome(connection, f"TABLE v{index}") == fetch_outcome(postgres, query), (change, query)


def test_replacement_keeps_views_if_it_is_unchanged_or_fails(connection):
    definition = "CREATE OR REPLACE FUNCTION share(n int) RETURNS int RETURN 100 / (n + {})"
    connection.execute(f"CREATE TABLE t (n int); INSERT INTO t VALUES (0); {definition.format(1)}")
    connection.execute("CREATE MATERIALIZED VIEW v AS SELECT share(n) FROM t")
    catalog_query = "SELECT oid FROM termflow.relations WHERE schema_name = 'public' UNION ALL SELECT oid FROM pg_proc"
    oids = fetch_outcome(connection, catalog_query)
    connection.execute(definition.format(1))
    assert fetch_outcome(connection, definition.format(0)) == "22012"
    connection.execute(f"BEGIN; {definition.format(2)}")
    assert connection.execute("TABLE v").fetchall() == [(50,)]
    connection.execute("ROLLBACK")
    assert fetch_outcome(connection, catalog_query) == oids
    assert connection.execute("SELECT *, share(0) FROM v").fetchall() == [(100, 100)]


def test_later_overload_does_not_take_the_call_of_a_view(connection):
    connection.execute("""
        CREATE FUNCTION kind(numeric) RETURNS text RETURN 'numeric'; CREATE FUNCTION other() RETURNS text RETURN '';
        CREATE VIEW v AS SELECT kind(1), other(); CREATE FUNCTION kind(int) RETURNS text RETURN 'int'""")
    connection.execute("CREATE OR REPLACE FUNCTION other() RETURNS text RETURN kind(1)")
    connection.execute("CREATE OR REPLACE FUNCTION kind(int) RETURNS text RETURN 'integer'")
    assert connection.execute("TABLE v").fetchall() == [("numeric", "integer")]


def test_owner_of_a_function_cannot_read_through_the_view_of_another_role(connection):
    connection.execute("""
        CREATE ROLE ann; CREATE SCHEMA AUTHORIZATION ann; CREATE TABLE secrets (n int); INSERT INTO secrets VALUES (42);
        SET ROLE ann; CREATE FUNCTION ann.f() RETURNS int RETURN 1; RESET ROLE;
        CREATE VIEW shared AS SELECT ann.f(); GRANT SELECT ON shared TO ann""")
    replacement = "CREATE OR REPLACE FUNCTION ann.f() RETURNS int RETURN (SELECT n FROM secrets)"
    assert fetch_outcome(connection, f"SET ROLE ann; {replacement}") == "42501"
    connection.execute(f"GRANT SELECT ON secrets TO ann; SET ROLE ann; {replacement}")
    assert connection.execute("TABLE shared").fetchall() == [(42,)]
    connection.execute("RESET ROLE; REVOKE SELECT ON secrets FROM ann; SET ROLE ann")
    assert fetch_outcome(connection, "TABLE shared") == "42501"


@pytest.mark.usefixtures("servers")
def test_unsupported_constructs_are_named(connection):
    for statement, construct in {
        "CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN END'": "LANGUAGE plpgsql",
        "CREATE FUNCTION f() RETURNS int SECURITY DEFINER RETURN 1": "SECURITY DEFINER",
        "CREATE FUNCTION f() RETURNS int SET search_path = public RETURN 1": "SET",
        "CREATE FUNCTION f(OUT n int) RETURN 1": "OUT",
        "CREATE FUNCTION f(anyelement) RETURNS int RETURN 1": "anyelement",
        "CREATE FUNCTION f() RETURNS int BEGIN ATOMIC SELECT 1; SELECT 2; END": "other than one query",
        "CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'DELETE FROM loads RETURNING id'": "other than one query",
        "CREATE FUNCTION sum(text) RETURNS int RETURN 1": "sum",
        "CREATE OR REPLACE FUNCTION plus(a int, b int = 1) RETURNS int RETURN twice(a)": "recursion",
        "CREATE TABLE t (n int DEFAULT plus(1))": "DEFAULT",
        "ALTER FUNCTION has RENAME TO contains": "RENAME",
        "SELECT up_to(2)": "outside FROM",
        "UPDATE loads SET weight = heaviest(lane)": "subquery",
    }.items():
        with pytest.raises(psycopg.errors.FeatureNotSupported, match=construct):
            connection.execute(statement)


@pytest.mark.parametrize("body", ["{0}(n) + {0}(n + 1)", "{0}({0}(n))", "{0}(n + n)"])
def test_exponential_expansion_is_refused(connection, body):
    connection.execute("CREATE FUNCTION f0(n int) RETURNS int RETURN n + n")
    with pytest.raises(psycopg.errors.StatementTooComplex):  # noqa: PT012
        for level in range(1, 30):
            connection.execute(f"CREATE FUNCTION f{level}(n int) RETURNS int RETURN {body.format(f'f{level - 1}')}")
            connection.execute(f"SELECT f{level}(n) FROM generate_series(0, 0) n")


def test_backup_and_restart_keep_functions(cluster, servers, start_cluster, tmp_path):
    connection, postgres = servers
    for server in servers:
        server.execute("""
            CREATE SCHEMA util; CREATE FUNCTION util.f(n int = plus(1)) RETURNS numeric RETURN cost(1, n);
            CREATE VIEW plain AS SELECT util.f(); ALTER SCHEMA util RENAME TO tools;
            CREATE ROLE ann; REVOKE EXECUTE ON FUNCTION twice FROM PUBLIC""")
    view_query = "SELECT id, tools.f(weight) FROM loads"
    connection.execute(f"CREATE MATERIALIZED VIEW v AS {view_query}")
    target = start_cluster()
    for server, command in ((cluster, "backup"), (target, "restore")):
        launcher = (Path(server.checkout) / "bin/termflow").resolve()
        subprocess.run([launcher, command, tmp_path, "--frontend", f"127.0.0.1:{server.port}"], check=True, timeout=300)
    target.restart()
    with target.connect() as restored:
        replacement = "CREATE OR REPLACE FUNCTION cost(l int, w int) RETURNS numeric RETURN l + w"
        statements = [*QUERIES, "TABLE plain", replacement, "TABLE plain", "DROP FUNCTION tools.f"]
        assert find_differences(restored, postgres, statements) == []
        assert fetch_outcome(restored, "TABLE v") == fetch_outcome(postgres, view_query)
        assert fetch_outcome(restored, "SET ROLE ann; SELECT twice(1)") == "42501"


def test_equal_arguments_do_not_match_a_grouping_key(connection, postgres):
    setup = """
        CREATE TABLE ids (id int); INSERT INTO ids VALUES (1), (2);
        CREATE FUNCTION shifted(m int, k int DEFAULT 1) RETURNS TABLE (a int, b int, c int, d bigint) LANGUAGE sql
          AS 'SELECT id + m, id + 1, id + k, count(*) FROM ids GROUP BY id, ROLLUP (id + k)'"""
    connection.execute(setup)
    with postgres.transaction(force_rollback=True):
        postgres.execute(setup)
        for index, arguments in enumerate(["1, 1", "1", "2, 3", "NULL, NULL"]):
            query = f"SELECT * FROM shifted({arguments})"
            connection.execute(f"CREATE MATERIALIZED VIEW v{index} AS {query}")
            expected = postgres.execute(f"{query} ORDER BY 2, 3").fetchall()
            assert connection.execute(f"{query} ORDER BY 2, 3").fetchall() == expected, query
            assert connection.execute(f"TABLE v{index} ORDER BY 2, 3").fetchall() == expected, query
