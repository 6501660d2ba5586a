"""A search_path without public must not let an unqualified name reach a relation of public."""

import contextlib

import psycopg
import pytest
from psycopg.conninfo import make_conninfo


@pytest.mark.parametrize(
    "statement",
    [
        "SET search_path = other",
        "SET LOCAL search_path TO other, pg_catalog",
        "SET SCHEMA 'other'",
        "SET search_path = ''",
        "SET search_path = 'other, public'",
        'SET search_path = "PUBLIC"',
        'SET "Search_Path" = "$user"',
        "SELECT set_config('search_path', 'other', false)",
    ],
)
def test_path_without_public_drops_nothing(connection, statement):
    connection.execute("CREATE TABLE t (n int); INSERT INTO t VALUES (1)")
    with pytest.raises(psycopg.Error):
        connection.execute(f"{statement}; DROP TABLE t")
    with contextlib.suppress(psycopg.errors.UndefinedFunction, psycopg.errors.FeatureNotSupported):
        connection.execute(f"{statement}; DROP TABLE IF EXISTS t")
    assert connection.execute("TABLE public.t").fetchall() == [(1,)]


@pytest.mark.parametrize("path", ["other", "", '"other,public"'])
def test_startup_path_without_public_hides_its_relations(connection, path):
    connection.execute("CREATE TABLE t (n int)")
    with psycopg.connect(make_conninfo(connection.info.dsn, options=f"-c search_path={path}")) as client:
        with pytest.raises(psycopg.errors.UndefinedTable):
            client.execute("DROP TABLE t")


@pytest.mark.parametrize("path", ["public,", "other,,public"])
def test_startup_refuses_malformed_path(connection, path):
    with pytest.raises(psycopg.OperationalError, match="search_path"):
        psycopg.connect(make_conninfo(connection.info.dsn, options=f"-c search_path={path}"))


@pytest.mark.parametrize("path", ["public", '"$user", public', "other, 'public'", 'PUBLIC, "a,b"'])
def test_path_with_public_equals_postgres(connection, postgres, path):
    results = []
    for client in (connection, postgres):
        client.execute(f"SET search_path = {path}; CREATE TABLE t (n int); INSERT INTO t VALUES (1)")
        results.append([client.execute(query).fetchall() for query in ("SHOW search_path", "TABLE public.t")])
    assert results[0] == results[1]
