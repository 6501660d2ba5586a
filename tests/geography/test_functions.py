"""Spatial values and functions give the results of PostGIS."""

import random
from collections.abc import Callable
from typing import Any

import psycopg
import pytest

from geography.shapes import create_earth_shape, create_grid_shape
from sql.comparison import fetch_outcome

SQUARE = "'POLYGON((0 0,4 0,4 4,0 4,0 0))'"
BOWTIE = "'POLYGON((0 0,2 2,2 0,0 2,0 0))'::geometry"
VALID_EXPRESSIONS = [
    "' srid=3857 ; point ( 1e3  -.5 ) '::geometry",
    "'000000000140000000000000004010000000000000'::geometry",
    "'MULTIPOINT((1 2),EMPTY)'::geometry",
    """'{"type": "Point", "coordinates": [1, 2]}'::geometry""",
    "'POINT(1 2)'::geometry(Point, 4326)",
    "'POINT(1 2)'::geography(point)",
    "'LINESTRING(190 100,-540 -91,720 5)'::geography",
    "'POINT(1 2)'::public.geography::geometry",
    "'POINT(1 2)'::geometry::bytea::geometry::text",
    "ARRAY['POINT(1 2)'::geometry] = ARRAY[ST_Point(1, 2)]",
    "ST_AsText(ST_Point(0.1 + 0.2::float8, -1e-9))",
    "ST_AsText(ST_Point(1.234567890123e20, 123456789.123456789))",
    "ST_AsText(ST_Point(1.25, -0.004), 1)",
    "ST_AsText('POINT(1 2)')",
    "to_json(ST_Point(1.5, 2, 4326)), json_build_object('p', ST_Point(1, 2)), to_json(ST_Point(1, 2)::geography)",
    f"to_jsonb(ARRAY[{SQUARE}::geometry]), ST_Point(0.1234567890123, 2)::json, ST_Point(1, 2, 3857)::jsonb",
    "'{LINESTRING(1 2,3 4):NULL:POINT(1 2)}'::geometry[]",
    "ST_AsEWKT(ST_Point(1, 2, 4326))",
    "ST_AsGeoJSON(ST_Point(1.0123456789012, 2, 3857))",
    "ST_AsGeoJSON(ST_Point(1.26, 2)::geography, 1)",
    "ST_SRID(ST_SetSRID(ST_MakePoint(1, 2), -5))",
    "ST_GeomFromText('LINESTRING(1 2,3 4)', 4326)",
    "ST_GeogFromText('SRID=4326;POINT(1 2)')",
    """ST_GeomFromGeoJSON('{"type":"Polygon","coordinates":[[[0,0],[1,0],[1,1],[0,0]]]}'::jsonb)""",
    """ST_GeomFromGeoJSON('{"type":"Point","crs":{"type":"name","properties":{"name":"EPSG:3857"}},"coordinates":[1,2]}')""",
    "ST_MakeEnvelope(1, 2, 3, 4, 4326)",
    "ST_MakeLine(ST_Point(1, 2), ST_Point(1, 2))",
    "ST_MakeLine(ARRAY[ST_Point(1, 2), NULL, 'LINESTRING(1 2,3 4)', ST_Point(5, 6)])",
    "ST_MakePolygon('LINESTRING(0 0,1 0,1 1,0 0)')",
    "ST_X(ST_Point(1, 2)), ST_Y(ST_Point(1, 2)), ST_X('POINT EMPTY')",
    f"ST_Distance({SQUARE}, 'POINT(7 8)'), ST_Area({SQUARE}), ST_DWithin({SQUARE}, 'POINT(7 8)', 5)",
    f"ST_Contains({SQUARE}, NULL), ST_CoveredBy('POINT(4 4)', {SQUARE})",
    f"ST_Covers({SQUARE}::geography, 'POINT(0 2)'), ST_Intersects({SQUARE}::geography, ST_Point(4, 4))",
    f"ST_IsValid({BOWTIE}), ST_Area({BOWTIE}), ST_Contains({BOWTIE}, 'POINT(0.2 1)')",
    "round(ST_DistanceSphere(ST_Point(7, 51), ST_Point(8, 50))::numeric, 4)",
    "round(ST_Distance('POINT(0 90)'::geography, 'POINT(77 -90)')::numeric, 4)",
    "ST_Distance('POINT(180 5)'::geography, 'POINT(-180 5)'), ST_Intersects('POINT(0 90)'::geography, 'POINT(9 90)')",
    "round(ST_Azimuth(ST_Point(7, 51)::geography, ST_Point(6, 50))::numeric, 9)",
    "ST_Azimuth(ST_Point(0, 0), ST_Point(-1, 0))",
]
INVALID_EXPRESSIONS = [
    *[
        f"'{text}'::geometry"
        for text in (
            *("", "POINT", "POINT(1)", "POINT(1 2", "POINT(1 2))", "POINT(1 2) x", "POINT(1,2)", "POINT EMPTY)"),
            *("LINESTRING(1 2)", "POLYGON((0 0,1 0,1 1,0 1))", "POLYGON((0 0,1 0,0 0))", "0101", "01020000009999999"),
            *("0102000000FFFFFF7F", '{"type": "Point"}', '{"type": "Feature"}', "POINT(1 2 3)x"),
        )
    ],
    "'LINESTRING(1 2,3 4)'::geometry(Point)",
    "ST_Point(1, 2, 3857)::geometry(Point, 4326)",
    "ST_Point(1, 2, 3857)::geography",
    "ST_Contains(ST_Point(1, 2, 3857), ST_Point(1, 2))",
    "ST_DWithin(ST_Point(1, 2), ST_Point(1, 2), -1)",
    f"ST_X({SQUARE})",
    "ST_Intersects(ST_MakeEnvelope(-180, -90, 180, 90)::geography, 'POINT(5 5)')",
    "ST_Intersects('LINESTRING(-170 10,10 -10)'::geography, 'POINT(5 5)')",
    f"ST_Contains({SQUARE}::geography, 'POINT(1 1)')",
]
UNSUPPORTED_STATEMENTS = [
    "SELECT 'POINT(1 2 3)'::geometry",
    "SELECT 'POINT Z (1 2 3)'::geometry",
    "SELECT 'POINTM(1 2 3)'::geometry",
    "SELECT ST_MakePoint(1, 2, 3)",
    "SELECT 'GEOMETRYCOLLECTION(POINT(1 2))'::geometry",
    "SELECT NULL::geometry(PointZ)",
    "SELECT ST_Buffer(ST_Point(1, 2), 1)",
    "SELECT ST_Centroid(ST_Point(1, 2)::geography)",
    "CREATE EXTENSION hstore",
]


def test_expressions(connection: psycopg.Connection, postgis: psycopg.Connection) -> None:
    assert connection.execute("CREATE EXTENSION IF NOT EXISTS postgis").statusmessage == "CREATE EXTENSION"
    differences = []
    for expression in VALID_EXPRESSIONS + INVALID_EXPRESSIONS:
        actual, expected = (fetch_outcome(server, f"SELECT {expression}") for server in (connection, postgis))
        assert isinstance(expected, str) == (expression in INVALID_EXPRESSIONS), (expression, expected)
        if not (actual in ("0A000", "22023", "22P02", "42883") if isinstance(expected, str) else actual == expected):
            differences.append((expression, actual, expected))
    assert not differences, "\n".join(map(str, differences))
    assert [fetch_outcome(connection, text) for text in UNSUPPORTED_STATEMENTS] == ["0A000"] * 9


def compare_rows(
    servers: list[psycopg.Connection], type_name: str, create_shape: Callable[[random.Random], str], query: str
) -> None:
    generator = random.Random(7)
    rows = ", ".join(f"({index}, '{create_shape(generator)}')" for index in range(150))
    results: list[list[Any]] = []
    for server in servers:
        server.execute(f"DROP TABLE IF EXISTS t; CREATE TABLE t (id int, g {type_name})".encode())
        server.execute(f"INSERT INTO t VALUES {rows}".encode())
        results.append(server.execute(query.encode()).fetchall())
    differences = [
        (actual, expected)
        for actual, expected in zip(*results, strict=True)
        if actual != pytest.approx(expected, rel=1e-7, abs=1e-6)
    ]
    assert differences[:3] == []


def test_random_geometries(connection: psycopg.Connection, postgis: psycopg.Connection) -> None:
    calls = (
        "AsText AsEWKT AsGeoJSON AsBinary AsEWKB GeometryType NPoints IsEmpty IsValid Area Length Perimeter Envelope"
    )
    columns = ", ".join(f"ST_{name}(g)" for name in f"{calls} XMin YMax".split())
    query = f"SELECT g, {columns}, ST_X(ST_Centroid(g)), ST_GeomFromEWKB(ST_AsEWKB(g)) FROM t ORDER BY id"
    compare_rows([connection, postgis], "geometry", create_grid_shape, query)
    calls = "Contains Within Covers CoveredBy Intersects Disjoint Touches Crosses Overlaps Equals Distance"
    columns = ", ".join(f"ST_{name}(a.g, b.g)" for name in calls.split())
    query = f"""SELECT ST_AsText(a.g), ST_AsText(b.g), {columns}, ST_DWithin(a.g, b.g, 1), a.g = b.g,
        CASE WHEN NOT (ST_IsEmpty(a.g) OR ST_IsEmpty(b.g)) THEN a.g && b.g END FROM t a, t b ORDER BY a.id, b.id"""
    compare_rows([connection, postgis], "geometry", create_grid_shape, query)


def test_random_geographies(connection: psycopg.Connection, postgis: psycopg.Connection) -> None:
    query = """SELECT g, ST_AsText(g), ST_AsGeoJSON(g), ST_Area(g), ST_Length(g), ST_Perimeter(g),
        ST_Length(g, false) FROM t ORDER BY id"""
    compare_rows([connection, postgis], "geography", create_earth_shape, query)
    query = """SELECT ST_AsText(a.g), ST_AsText(b.g), ST_Distance(a.g, b.g), ST_Distance(a.g, b.g, false), a.g <-> b.g,
        ST_Intersects(a.g, b.g), ST_DWithin(a.g, b.g, 100000) FROM t a, t b ORDER BY a.id, b.id"""
    compare_rows([connection, postgis], "geography", create_earth_shape, query)


def test_columns_keep_their_modifier(connection: psycopg.Connection, postgis: psycopg.Connection) -> None:
    statements = [
        "CREATE TABLE t (a geometry(Point, 4326) DEFAULT ST_Point(3, 4), b geography(Polygon) PRIMARY KEY,"
        " c geometry(Geometry, 3857))",
        f"INSERT INTO t (b) VALUES ({SQUARE}), (ST_MakeEnvelope(1, 2, 3, 4))",
        "UPDATE t SET c = ST_AsText(b)",
        "TABLE t",
        "SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum > 0",
    ]
    for statement in statements:
        assert fetch_outcome(connection, statement) == fetch_outcome(postgis, statement), statement
    assert fetch_outcome(connection, f"UPDATE t SET a = {SQUARE}") == "22023"
    assert fetch_outcome(connection, "UPDATE t SET a = b::geometry") == "22023"
    with connection.cursor().copy("COPY t TO STDOUT (FORMAT binary)") as source:
        content = b"".join(source)
    postgis.execute("ALTER TABLE t DROP CONSTRAINT t_pkey")
    with postgis.cursor().copy("COPY t FROM STDIN (FORMAT binary)") as target:
        target.write(content)
    assert postgis.execute("SELECT count(*), count(DISTINCT t::text) FROM t").fetchall() == [(4, 2)]
