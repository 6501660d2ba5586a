"""Random shapes as well-known text."""

import math
import random

# Longitude and latitude: inland, the antimeridian, both poles, and the origin.
CENTERS = [(7, 51), (180, -17), (0, 89.5), (-100, -89), (0, 0)]


def format_points(points: list[tuple[float, float]]) -> str:
    return "(" + ",".join(f"{x!r} {y!r}" for x, y in points) + ")"


def create_grid_shape(generator: random.Random, size: int = 6) -> str:
    """Returns a valid shape with small integer coordinates, so that two often share a boundary."""
    x, y = generator.randrange(size), generator.randrange(size)
    width, height = generator.randint(1, 4), generator.randint(1, 4)
    box = format_points([(x, y), (x + width, y), (x + width, y + height), (x, y + height), (x, y)])
    far_box = format_points([(x + 5, y), (x + 6, y), (x + 6, y + 1), (x + 5, y)])
    frame = format_points([(x - 1, y - 1), (x + 5, y - 1), (x + 5, y + 5), (x - 1, y + 5), (x - 1, y - 1)])
    line = format_points([(x, y), (x + width, y), (x + width, y + height)])
    return generator.choice(
        [
            *[f"POINT({x} {y})"] * 4,
            f"MULTIPOINT({x} {y},{x + width} {y})",
            f"LINESTRING{line}",
            f"LINESTRING({x} {y},{x + width} {y + width})",
            f"MULTILINESTRING({line},({x} {y + 5},{x + 1} {y + 5}))",
            f"POLYGON({box})",
            f"POLYGON({frame},{box})",
            f"MULTIPOLYGON(({box}),({far_box}))",
            generator.choice(["POINT", "LINESTRING", "POLYGON", "MULTIPOLYGON"]) + " EMPTY",
        ]
    )


def move_point(start: tuple[float, float], azimuth: float, degrees: float) -> tuple[float, float]:
    latitude, angle = math.radians(start[1]), math.radians(degrees)
    sine = math.sin(latitude) * math.cos(angle) + math.cos(latitude) * math.sin(angle) * math.cos(azimuth)
    turn = math.atan2(
        math.sin(azimuth) * math.sin(angle) * math.cos(latitude), math.cos(angle) - math.sin(latitude) * sine
    )
    return round((start[0] + math.degrees(turn) + 180) % 360 - 180, 6), round(math.degrees(math.asin(sine)), 6)


def create_earth_shape(generator: random.Random) -> str:
    """Returns a point, a line, or a concave polygon in either direction, which can have a hole."""
    center = move_point(generator.choice(CENTERS), generator.uniform(0, 7), generator.uniform(0, 2))
    radius = generator.choice([0.001, 0.3, 1.5, 6])

    def create_ring(factor: float) -> list[tuple[float, float]]:
        points = [
            move_point(center, index * math.pi / 4, radius * factor * generator.uniform(0.5, 1)) for index in range(8)
        ]
        return [*points, points[0]][:: generator.choice([1, -1])]

    return generator.choice(
        [
            *[f"POINT{format_points([center])}"] * 3,
            f"LINESTRING{format_points(create_ring(1)[:4])}",
            f"POLYGON({format_points(create_ring(1))})",
            f"POLYGON({format_points(create_ring(1))},{format_points(create_ring(0.4))})",
        ]
    )
