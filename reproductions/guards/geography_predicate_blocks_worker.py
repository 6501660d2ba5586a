# Expected failure: HANG-688 (intermittent)
"""Exits 1 if one ST_Intersects of two detailed geographies blocks a worker and the unrelated view on it.

A zone and a track have 30,000 vertices each (480 KB), and do not touch. --control gives the zone 30 vertices.
"""

import math
import sys

from clients_support import exit_on_setup_failure
from harness import Cluster
from state_support import MAX_STALENESS_MILLIS, create_unrelated_view, observe_statement

VERTEX_COUNT, WORKER_COUNT, TIMEOUT_SECONDS = 30_000, 2, 45
is_control = "--control" in sys.argv


def format_circle(radius_degrees, vertex_count):
    angles = [2 * math.pi * index / vertex_count for index in [*range(vertex_count), 0]]
    return ",".join(
        f"{10 + radius_degrees * math.cos(angle):.7f} {51 + radius_degrees * math.sin(angle):.7f}" for angle in angles
    )


with exit_on_setup_failure(), Cluster("geography_predicate", 23110, workers=WORKER_COUNT) as cluster:
    connection = cluster.connect()
    create_unrelated_view(connection, WORKER_COUNT)
    connection.execute("CREATE TABLE zones (name text PRIMARY KEY, area geography)")
    connection.execute("CREATE TABLE tracks (truck integer PRIMARY KEY, path geography)")
    connection.execute(
        "INSERT INTO zones VALUES ('city', %s)", [f"POLYGON(({format_circle(1, 30 if is_control else VERTEX_COUNT)}))"]
    )
    connection.execute("INSERT INTO tracks VALUES (1, %s)", [f"LINESTRING({format_circle(2, VERTEX_COUNT)})"])
    observation = observe_statement(
        cluster,
        "CREATE MATERIALIZED VIEW visits AS SELECT z.name, t.truck FROM zones z JOIN tracks t ON "
        "ST_Intersects(z.area, t.path)",
        TIMEOUT_SECONDS,
    )
    print(f"expected: the unrelated view stays within {MAX_STALENESS_MILLIS} ms and keeps its term; no worker is DEAD")
    print(
        f"actual:   {observation.statement_result} after {observation.statement_seconds:.0f} s; "
        + observation.describe_interference()
    )
sys.exit(int(observation.has_interference()))
