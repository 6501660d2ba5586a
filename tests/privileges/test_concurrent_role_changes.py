"""A definition and a restriction of its role do not both commit as if the other one were absent."""

import contextlib

import psycopg


def test_commit_of_a_materialized_view_needs_select_on_its_input(connection, connect_as):
    connection.execute("CREATE USER etl; CREATE SCHEMA AUTHORIZATION etl; CREATE TABLE rates (cents int)")
    connection.execute("GRANT SELECT ON rates TO etl")
    etl = connect_as("etl")
    etl.execute("BEGIN; CREATE MATERIALIZED VIEW copies AS TABLE rates")
    connection.execute("REVOKE SELECT ON rates FROM etl")
    with contextlib.suppress(psycopg.errors.InsufficientPrivilege, psycopg.errors.SerializationFailure):
        etl.execute("COMMIT")
    assert connection.execute("SELECT view_name FROM termflow.views").fetchall() == []


def test_demotion_includes_a_table_that_was_created_before_its_commit(connection, connect_as):
    connection.execute("CREATE USER deployer SUPERUSER")
    connection.execute("BEGIN; ALTER ROLE deployer READONLY")
    connect_as("deployer").execute("CREATE TABLE rates (cents int)")
    try:
        connection.execute("COMMIT")
    except psycopg.errors.SerializationFailure:
        connection.execute("ALTER ROLE deployer READONLY")
    assert connection.execute("SELECT has_table_privilege('deployer', 'rates', 'INSERT')").fetchall() == [(False,)]
