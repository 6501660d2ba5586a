"""The expressions of a plain view do not quote the rows that it hides from a role."""

import psycopg
import pytest

SECRET = "7654321"


@pytest.fixture
def acme(connection, connect_as):
    connection.execute(f"""
        CREATE USER acme; CREATE SCHEMA AUTHORIZATION acme;
        CREATE TABLE carriers (carrier_id int PRIMARY KEY, name text);
        CREATE TABLE shipments (id int PRIMARY KEY, carrier_id int, weight text, fraction float8);
        CREATE TABLE copies (id int);
        GRANT INSERT ON copies TO acme;
        INSERT INTO carriers VALUES (1, 'acme'), (2, 'rival');
        INSERT INTO shipments VALUES (1, 1, '20', 0.5), (2, 2, '{SECRET} kg', {SECRET})""")
    return connect_as("acme")


def read_error_message(connection: psycopg.Connection, statement: str) -> str:
    """Returns an empty string if statement succeeds."""
    try:
        connection.execute(statement)
    except psycopg.DataError as error:
        return str(error)
    return ""


@pytest.mark.parametrize(
    "statement",
    ["TABLE mine", "INSERT INTO copies TABLE mine", "BEGIN; CREATE MATERIALIZED VIEW probe AS TABLE mine; TABLE probe"],
    ids=["query", "insert", "uncommitted-view"],
)
def test_query_hides_the_values_of_omitted_rows(connection, acme, statement):
    connection.execute("""
        CREATE VIEW mine AS
          SELECT id FROM shipments JOIN carriers USING (carrier_id) WHERE name = 'acme' AND weight::int > 0;
        GRANT SELECT ON mine TO acme""")
    assert SECRET not in read_error_message(acme, statement)


def test_aggregate_hides_the_values_of_omitted_rows(connection, acme):
    connection.execute("""
        CREATE VIEW mine AS
          SELECT percentile FROM carriers JOIN (
            SELECT carrier_id, percentile_cont(fraction) WITHIN GROUP (ORDER BY id) AS percentile
            FROM shipments GROUP BY carrier_id, fraction) s USING (carrier_id)
          WHERE name = 'acme';
        GRANT SELECT ON mine TO acme""")
    assert SECRET not in read_error_message(acme, "CREATE MATERIALIZED VIEW probe AS TABLE mine")
