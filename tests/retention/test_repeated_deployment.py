"""A deployment that repeats a definition keeps the state that retention has made irreplaceable."""

import psycopg
import pytest

from backup.freight import wait_for_removal

QUERY = "SELECT truck, sum(meters) FROM valid_pings GROUP BY truck"
DEFINITION = "CREATE OR REPLACE MATERIALIZED VIEW odometer WITH (allow_removed_rows = true) AS {}"


@pytest.fixture(autouse=True)
def create_tables(connection):
    connection.execute("""
        CREATE TABLE pings (step int, truck int, meters int) WITH (retention = '1 millisecond');
        CREATE TABLE trucks (truck int PRIMARY KEY);
        CREATE VIEW valid_pings AS SELECT * FROM pings WHERE meters > 0;
        INSERT INTO trucks VALUES (1)""")


def write_expired_ping(connection: psycopg.Connection) -> None:
    connection.execute("INSERT INTO pings VALUES (1, 1, 100)")
    wait_for_removal(connection, 1)
    connection.execute("FLUSH")


@pytest.mark.parametrize("owner", ["termflow", "analyst"])
def test_administrator_repeats_the_definition_of_another_owner(connection, owner):
    connection.execute("CREATE USER analyst; GRANT SELECT ON valid_pings TO analyst")
    connection.execute(DEFINITION.format(QUERY))
    connection.execute(f"ALTER MATERIALIZED VIEW odometer OWNER TO {owner}")
    write_expired_ping(connection)
    connection.execute(DEFINITION.format(QUERY))
    assert connection.execute("TABLE odometer").fetchall() == [(1, 100)]


@pytest.mark.parametrize(
    "join",
    [
        "pings JOIN trucks USING (truck)",
        "(pings JOIN trucks USING (truck)) AS j",
    ],
    ids=["join", "aliased-join"],
)
def test_unused_column_is_added(connection, join):
    definition = DEFINITION.format(f"SELECT truck, sum(meters) FROM {join} GROUP BY truck")
    connection.execute(definition)
    write_expired_ping(connection)
    connection.execute("ALTER TABLE trucks ADD plate text")
    connection.execute(definition)
    assert connection.execute("TABLE odometer").fetchall() == [(1, 100)]


@pytest.mark.parametrize("key", ["p.truck % 10", "truck % 10"], ids=["all", "some"])
def test_columns_gain_a_table_alias(connection, key):
    connection.execute(DEFINITION.format("SELECT truck % 10 AS lane, sum(meters) FROM pings GROUP BY truck % 10"))
    write_expired_ping(connection)
    connection.execute(DEFINITION.format(f"SELECT p.truck % 10 AS lane, sum(p.meters) FROM pings p GROUP BY {key}"))
    assert connection.execute("TABLE odometer").fetchall() == [(1, 100)]
