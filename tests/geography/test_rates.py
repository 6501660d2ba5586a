"""Measures geofence views at a rate of positions. docs/geography.md has the results."""

import os
import statistics
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from support.servers import LocalCluster

VEHICLE_COUNT = 100_000
WRITES_PER_SECOND = 10
WARM_UP_SECONDS = 20
MEASURED_SECONDS = 20
# 10,000 polygons of 16 edges, which cover about a quarter of the area.
FENCES = """
    INSERT INTO fences SELECT id, ST_MakePolygon(ST_MakeLine(array_agg(ST_Point(
      5 + id % 100 * 0.1 + (0.02 + id % 7 * 0.003) * cosd(n % 16 * 22.5),
      45 + id / 100 * 0.1 + (0.02 + id % 7 * 0.003) * sind(n % 16 * 22.5)) ORDER BY n)))
    FROM generate_series(0, 9999) AS id, generate_series(0, 16) AS n GROUP BY id"""
INPUTS = {
    "window": "(SELECT * FROM pings WHERE time > now() - interval '10 seconds')",
    "latest": "(SELECT DISTINCT ON (vehicle_id) * FROM pings ORDER BY vehicle_id, time DESC)",
}


def read_cpu_seconds(cluster: LocalCluster) -> float:
    tick_count = 0
    for node_id in cluster.list_nodes("worker"):
        fields = Path(f"/proc/{cluster.find_pid(node_id)}/stat").read_text().rpartition(")")[2].split()
        tick_count += int(fields[11]) + int(fields[12])
    return tick_count / os.sysconf("SC_CLK_TCK")


@pytest.mark.on_request("a benchmark")
@pytest.mark.timing
@pytest.mark.parametrize("type_name", ["geometry", "geography"])
@pytest.mark.parametrize("source", INPUTS)
def test_measure_geofences(start_cluster: Callable[..., LocalCluster], type_name: str, source: str) -> None:
    cluster = start_cluster(workers=3)
    cluster.run_sql(f"CREATE TABLE fences (id int PRIMARY KEY, area {type_name}); {FENCES}", 120)
    cluster.run_sql("CREATE TABLE pings (vehicle_id int, x float8, y float8, time timestamptz DEFAULT now())")
    query = f"""SELECT f.id, count(*) FROM {INPUTS[source]} p
        JOIN fences f ON ST_Intersects(f.area, ST_Point(x, y)::{type_name}) GROUP BY 1"""
    cluster.run_sql(f"CREATE MATERIALIZED VIEW v AS {query}")
    batch_size = int(os.environ.get("RATE", "200000")) // WRITES_PER_SECOND
    start_time, start_cpu_seconds, delays = time.monotonic(), 0.0, []
    with cluster.connect() as connection:
        for index in range((WARM_UP_SECONDS + MEASURED_SECONDS) * WRITES_PER_SECOND):
            time.sleep(max(0, start_time + index / WRITES_PER_SECOND - time.monotonic()))
            connection.execute(
                "INSERT INTO pings SELECT n %% %s, 5 + n * 7919 %% 1000003 / 1e5::float8,"
                " 45 + n * 104729 %% 999983 / 1e5::float8 FROM generate_series(%s::bigint, %s::bigint) AS n",
                [VEHICLE_COUNT, index * batch_size, (index + 1) * batch_size - 1],
            )
            if index == WARM_UP_SECONDS * WRITES_PER_SECOND:
                start_cpu_seconds = read_cpu_seconds(cluster)
            elif start_cpu_seconds:
                delays.append(connection.execute("SELECT staleness_ms FROM termflow.views").fetchall()[0][0])
        print(
            f"{time.monotonic() - start_time:.1f} s, staleness p50 {statistics.median(delays)}, max {max(delays)} ms,"
            f" workers {(read_cpu_seconds(cluster) - start_cpu_seconds) / MEASURED_SECONDS:.2f} cores"
        )
        connection.execute("FLUSH")
        ((fence_count, hit_count),) = connection.execute("SELECT count(*), sum(count) FROM v").fetchall()
        assert fence_count > 5000, hit_count
