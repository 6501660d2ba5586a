"""PostGIS converts a geometry to a geography where two values need a common type."""

import pytest

POSITION, POINT = "NULL::geography", "ST_Point(6.95, 50.94, 4326)"


@pytest.mark.open_bug("PROMISE-696")
@pytest.mark.parametrize(
    "query",
    [
        f"SELECT coalesce({POSITION}, {POINT})",
        f"SELECT CASE WHEN true THEN {POINT} ELSE {POSITION} END",
        f"SELECT {POINT} UNION ALL SELECT {POSITION} WHERE false",
    ],
    ids=["coalesce", "case", "union"],
)
def test_geometry_is_converted_to_geography(cluster, query):
    assert cluster.try_sql(f"SELECT ST_AsText(shape) FROM ({query}) AS shapes (shape)") == [("POINT(6.95 50.94)",)]
