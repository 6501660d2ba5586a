"""A view depends only on the columns that it uses, also if an alias list counts the others."""

import psycopg
import pytest

QUERIES = [
    "SELECT weight FROM shipments AS s (shipment_id, remark, weight)",
    "SELECT kg FROM shipments AS s (shipment_id, remark)",
    "SELECT j.kg FROM (shipments JOIN (VALUES (1)) v (id) USING (id)) j",
    "SELECT weight FROM (shipments CROSS JOIN (VALUES (1)) v) j (a, b, weight)",
]


@pytest.mark.parametrize("kind", ["VIEW", "MATERIALIZED VIEW"])
@pytest.mark.parametrize(
    ("table", "change"),
    [
        ("shipments", "ALTER TABLE shipments DROP note CASCADE"),
        ("source", "CREATE OR REPLACE MATERIALIZED VIEW shipments AS SELECT kg, id FROM source"),
    ],
    ids=["drop", "replacement"],
)
def test_unused_column_can_be_removed(connection, kind, table, change):
    connection.execute(f"CREATE TABLE {table} (id int, note int, kg int); INSERT INTO {table} VALUES (1, 9, 5)")
    if table == "source":
        connection.execute("CREATE MATERIALIZED VIEW shipments AS TABLE source")
    for index, query in enumerate(QUERIES):
        connection.execute(f"CREATE {kind} weights_{index} AS {query}")
    connection.execute(change)
    for index in range(len(QUERIES)):
        assert connection.execute(f"TABLE weights_{index}").fetchall() == [(5,)]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT remark FROM shipments AS s (shipment_id, remark)",
        "SELECT kg FROM (SELECT * FROM shipments) s",
        "SELECT j.* FROM (shipments CROSS JOIN (VALUES (1)) v) j",
        "SELECT 1 AS n FROM shipments a NATURAL JOIN shipments b",
    ],
)
def test_used_column_cannot_be_dropped(connection, query):
    connection.execute(f"CREATE TABLE shipments (id int, note int, kg int); CREATE VIEW v AS {query}")
    with pytest.raises(psycopg.errors.DependentObjectsStillExist):
        connection.execute("ALTER TABLE shipments DROP note")
