"""The catalog tables have PostgreSQL's columns, and the kinds of query that tools send give its results."""

import psycopg
import pytest

SCHEMA = """
    CREATE SCHEMA "Fleet";
    CREATE TABLE "Fleet".trips (id bigint, leg int DEFAULT 7, note varchar(9) NOT NULL, PRIMARY KEY (leg, id));
    CREATE TABLE "Fleet"."Pings" (at timestamptz, tags text[], price numeric(6, 2));
    CREATE MATERIALIZED VIEW "Fleet".legs AS SELECT leg, count(*) FROM "Fleet".trips GROUP BY leg;
    COMMENT ON COLUMN "Fleet"."Pings".at IS 'sent'"""
IN_SCHEMA = "JOIN pg_namespace n ON n.oid = c.relnamespace AND n.nspname = 'Fleet' AND c.relkind <> 'i'"
QUERIES = [
    f"""SELECT c.relname::text, c.relkind::text, c.relnatts, c.relhastriggers, c.reloptions,
        pg_get_expr(c.relpartbound, c.oid), pg_get_partkeydef(c.oid), s.relname::text, s.last_vacuum
        FROM pg_class c {IN_SCHEMA} LEFT JOIN pg_stat_user_tables s ON s.relid = c.oid ORDER BY 1""",
    f"""SELECT c.relname::text, a.attname::text, a.attislocal, a.attacl::text, t.typcategory::text, t.typtypmod,
        pg_get_expr(d.adbin, d.adrelid, true) FROM pg_class c {IN_SCHEMA}
        JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum > 0 JOIN pg_type t ON t.oid = a.atttypid
        LEFT JOIN pg_attrdef d ON (d.adrelid, d.adnum) = (a.attrelid, a.attnum) ORDER BY 1, 2""",
    """SELECT table_name::text, column_name::text, udt_schema::text, is_identity::text, is_generated::text,
        col_description(format('%I.%I', table_schema::text, table_name::text)::regclass::oid, ordinal_position)
        FROM information_schema.columns WHERE table_schema = 'Fleet' AND table_name <> 'legs' ORDER BY 1, 2""",
    """SELECT constraint_name::text, column_name::text, ordinal_position::int FROM information_schema.table_constraints
        JOIN information_schema.key_column_usage USING (constraint_name, table_schema, table_name)
        WHERE constraint_type = 'PRIMARY KEY' AND table_schema = 'Fleet' ORDER BY 3""",
    "SELECT conname::text FROM pg_constraint c JOIN pg_class r ON r.oid = c.confrelid WHERE contype = 'f'",
    "SELECT typname::text FROM pg_type WHERE oid IN (SELECT enumtypid FROM pg_enum)",
    "SELECT * FROM information_schema.sequences",
]


def test_catalogs_have_all_columns(connection: psycopg.Connection, postgres: psycopg.Connection) -> None:
    names = connection.execute("""
        SELECT table_schema || '.' || table_name FROM information_schema.tables
        WHERE table_schema IN ('pg_catalog', 'information_schema')""").fetchall()
    assert len(names) > 30
    missing = {}
    for (name,) in names:
        expected, actual = (
            {column.name for column in server.execute(f"SELECT * FROM {name}").description}
            for server in (postgres, connection)
        )
        missing[name] = expected - actual
    assert {name: columns for name, columns in missing.items() if columns} == {}


def test_queries_of_tools_match(connection: psycopg.Connection, postgres: psycopg.Connection) -> None:
    connection.execute(SCHEMA)
    with postgres.transaction(force_rollback=True):
        postgres.execute(SCHEMA)
        for query in QUERIES:
            assert connection.execute(query).fetchall() == postgres.execute(query).fetchall(), query
    with pytest.raises(psycopg.Error, match="no relation has the name public.absent"):
        connection.execute("SELECT (nspname || '.absent')::regclass FROM pg_namespace WHERE nspname = 'public'")


def test_postgres_fdw_imports_a_schema(connection: psycopg.Connection, postgres: psycopg.Connection) -> None:
    connection.execute(SCHEMA + """; INSERT INTO "Fleet".trips (id, note) VALUES (1, 'first'); FLUSH""")
    with postgres.transaction(force_rollback=True):
        postgres.execute(f"""
            CREATE EXTENSION postgres_fdw;
            CREATE SERVER streaming FOREIGN DATA WRAPPER postgres_fdw
              OPTIONS (host '127.0.0.1', port '{connection.info.port}', dbname 'termflow');
            CREATE USER MAPPING FOR CURRENT_USER SERVER streaming OPTIONS (user 'termflow');
            IMPORT FOREIGN SCHEMA "Fleet" FROM SERVER streaming INTO public OPTIONS (import_default 'true')""")
        assert postgres.execute('SELECT * FROM trips, legs LEFT JOIN "Pings" ON true').fetchall() == [
            (1, 7, "first", 7, 1, None, None, None)
        ]
