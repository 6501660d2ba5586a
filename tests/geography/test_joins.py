"""Views with spatial joins stay equal to PostGIS's results while both inputs change."""

import random
from collections.abc import Callable

import psycopg
import pytest

from geography.shapes import create_earth_shape, create_grid_shape
from sql.comparison import fetch_outcome
from support.servers import LocalCluster

ROW_COUNT = 300
PLANAR_QUERIES = [
    "SELECT a.id, b.id AS other FROM a JOIN b ON ST_Contains(a.g, b.g)",
    "SELECT a.id, count(b.id) FROM a LEFT JOIN b ON ST_Within(b.g, a.g) GROUP BY 1",
    "SELECT a.id, b.id AS other FROM a, b WHERE ST_DWithin(a.g, b.g, b.radius) AND a.radius <> b.radius",
    "SELECT id FROM a WHERE NOT EXISTS (SELECT FROM b WHERE ST_Touches(b.g, a.g))",
    "SELECT a.id, b.id AS other FROM a JOIN b ON ST_Distance(a.g, b.g) < 1.5 AND a.radius = b.radius",
    "SELECT a.id, b.id AS other FROM a JOIN b ON ST_Covers(a.g, ST_MakePoint(b.id % 30, b.radius))",
    "SELECT a.id, b.id AS other FROM a JOIN b ON ST_Intersects(a.g, ST_GeomFromText(ST_AsText(b.g)))",
    """SELECT a.id, b.id AS other FROM a LEFT JOIN b ON b.id BETWEEN a.radius AND a.id AND a.radius > b.radius
       AND b.g::text < a.g::text""",
]
EARTH_QUERIES = [
    "SELECT a.id, b.id AS other FROM a JOIN b ON ST_Intersects(a.g, b.g)",
    """SELECT a.id, b.id AS other FROM a JOIN b
       ON ST_DWithin(ST_Point(a.id / 50.0 + 177, a.radius)::geography, ST_Point(b.id / 50.0 - 183, 1)::geography, 1)""",
    "SELECT a.id, b.id AS other FROM a, b WHERE ST_DWithin(b.g, a.g, a.radius * 20000)",
    """SELECT a.id, b.id AS other FROM a
       JOIN b ON ST_Covers(a.g, ST_Point(b.id / 50.0 + 177, -17.3 + b.radius)::geography)""",
    """SELECT a.id, n.id AS other FROM a, LATERAL (SELECT id FROM b WHERE ST_DWithin(a.g, b.g, 50000)
       ORDER BY round(ST_Distance(a.g, b.g)), id LIMIT 3) n""",
]


@pytest.mark.parametrize(
    ("type_name", "create_shape", "queries"),
    [
        pytest.param("geometry", lambda generator: create_grid_shape(generator, 30), PLANAR_QUERIES, id="geometry"),
        pytest.param("geography", create_earth_shape, EARTH_QUERIES, id="geography"),
    ],
)
def test_views_follow_both_inputs(
    start_cluster: Callable[..., LocalCluster],
    postgis: psycopg.Connection,
    type_name: str,
    create_shape: Callable[[random.Random], str],
    queries: list[str],
) -> None:
    # With small thresholds, the index has many blocks, and its lookups pause.
    cluster = start_cluster(workers=3, java_options=f"-Dtermflow.smallThresholds={type_name == 'geometry'}")
    generator = random.Random(3)
    for table in "ab":
        definition = f"CREATE TABLE {table} (id int PRIMARY KEY, g {type_name}, radius int)"
        cluster.run_sql(definition)
        postgis.execute(definition.encode())
    for index, query in enumerate(queries):
        plan = str(cluster.run_sql(f"EXPLAIN CREATE MATERIALIZED VIEW v{index} AS {query}"))
        assert ("shape_bound" in plan) == ("ST_" in query), plan
        cluster.run_sql(f"CREATE MATERIALIZED VIEW v{index} AS {query}")

    for step, change_count in enumerate([ROW_COUNT, 1, 60, 3, ROW_COUNT, 20]):
        for table in "ab":
            rows = ", ".join(
                f"({row_id}, '{create_shape(generator)}', {generator.choice([0, 1, 2, 3, 'NULL'])})"
                for row_id in generator.sample(range(ROW_COUNT), change_count)
            )
            statement = f"""DELETE FROM {table} WHERE id % 17 = {step};
                INSERT INTO {table} VALUES {rows} ON CONFLICT (id) DO UPDATE SET g = excluded.g"""
            cluster.run_sql(statement)
            postgis.execute(statement.encode())
        if step == 2:
            cluster.kill_nodes(cluster.run_sql("SELECT node_id FROM termflow.tasks")[0][0])
        if step == 3:
            cluster.run_sql("ALTER MATERIALIZED VIEW v0 SET (parallelism = 2)", 120)
        cluster.run_sql("FLUSH", 120)
        with cluster.connect() as connection:
            for index, query in enumerate(queries):
                expected = fetch_outcome(postgis, query)
                assert not isinstance(expected, str)
                assert len(expected) > 10
                assert fetch_outcome(connection, f"TABLE v{index}") == expected, (step, query)
                if step == 0:
                    assert fetch_outcome(connection, query) == expected, query


def test_invalid_shape_fails_only_in_a_pair(connection: psycopg.Connection) -> None:
    connection.execute("CREATE TABLE a (g geometry); CREATE TABLE b (wkt text); INSERT INTO b VALUES ('POINT(1')")
    query = "SELECT count(*) FROM a JOIN b ON ST_Intersects(a.g, ST_GeomFromText(wkt))"
    assert connection.execute(query).fetchall() == [(0,)]
    connection.execute("INSERT INTO a SELECT ST_Point(n, n) FROM generate_series(1, 100) AS n")
    assert fetch_outcome(connection, query) == "22P02"
