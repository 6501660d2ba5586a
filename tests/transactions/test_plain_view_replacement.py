"""CREATE OR REPLACE VIEW replaces the views that use it."""

import psycopg
import pytest


def test_dependents_follow_a_replaced_plain_view(connection: psycopg.Connection) -> None:
    connection.execute("""
        CREATE TABLE t (n int); INSERT INTO t VALUES (0), (1), (2); CREATE ROLE ann;
        CREATE VIEW base AS SELECT n FROM t WHERE n > 1; CREATE VIEW middle AS SELECT * FROM base;
        CREATE MATERIALIZED VIEW total AS SELECT sum(6 / n) FROM middle;
        GRANT SELECT ON base, total TO ann; COMMENT ON VIEW base IS 'kept'""")
    list_oids = "SELECT oid FROM termflow.relations ORDER BY 1"
    oids = connection.execute(list_oids).fetchall()
    connection.execute("CREATE OR REPLACE VIEW base AS SELECT n FROM t WHERE n > 1")
    for query, sqlstate in {"TABLE t": "22012", "TABLE middle": "0A000", "SELECT n::text FROM t": "42P16"}.items():
        with pytest.raises(psycopg.Error) as failure:
            connection.execute(f"CREATE OR REPLACE VIEW base AS {query}")
        assert failure.value.sqlstate == sqlstate
    assert connection.execute(list_oids).fetchall() == oids

    connection.execute("CREATE OR REPLACE VIEW base AS SELECT n, -n AS negated FROM t WHERE n > 0")
    assert connection.execute("SELECT * FROM middle, total ORDER BY n").fetchall() == [(1, 9), (2, 9)]
    assert connection.execute(
        "SELECT has_table_privilege('ann', 'base', 'SELECT'), has_table_privilege('ann', 'total', 'SELECT'),"
        " obj_description('base'::regclass, 'pg_class')"
    ).fetchall() == [(True, True, "kept")]


def test_replacement_of_a_materialized_input_needs_select(connection: psycopg.Connection) -> None:
    connection.execute("""
        CREATE TABLE secret (n int); INSERT INTO secret VALUES (7); CREATE ROLE ann; CREATE SCHEMA AUTHORIZATION ann""")
    connection.execute("SET ROLE ann")
    connection.execute("""
        CREATE VIEW base AS SELECT 1 AS n; CREATE VIEW middle AS TABLE base; CREATE VIEW unused AS TABLE secret;
        CREATE OR REPLACE VIEW middle AS SELECT n FROM base, secret s (m);
        CREATE OR REPLACE VIEW middle AS TABLE base""")
    connection.execute("RESET ROLE")
    connection.execute("CREATE MATERIALIZED VIEW exported AS TABLE ann.middle")
    connection.execute("SET ROLE ann")
    for query in ("TABLE secret", "TABLE unused", "SELECT 1 / (n - 7) AS n FROM secret"):
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute(f"CREATE OR REPLACE VIEW base AS {query}")
    connection.execute("CREATE OR REPLACE VIEW base AS SELECT 2 AS n")
    connection.execute("RESET ROLE")
    assert connection.execute("TABLE exported").fetchall() == [(2,)]
