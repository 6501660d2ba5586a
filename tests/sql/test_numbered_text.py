"""Text keys that the log and the workers hold as numbers, compared with PostgreSQL."""

import random
from typing import Any

import psycopg

Connection = psycopg.Connection[Any]

TABLE = 'CREATE TABLE events (id integer, code text COLLATE "C", region text, amount numeric(9,2))'
QUERIES = [
    "SELECT code, region, count(*), sum(amount) FROM events GROUP BY 1, 2",
    "SELECT id, code FROM events WHERE region = 'r3'",
    "SELECT id, code FROM events WHERE region = 'r1' AND code LIKE '%77'",
    "SELECT region, min(code), max(reverse(code)), count(DISTINCT code) FROM events GROUP BY 1",
    "SELECT code, avg(amount) FROM events GROUP BY 1 HAVING count(*) > 1",
    "SELECT code, count(*) FROM events GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5",
    "SELECT a.id, b.id AS other_id FROM events a JOIN events b USING (code)"
    " WHERE a.region = 'r0' AND b.region = 'r2' AND a.id < 3000",
]

# One COPY each: the format of a code, the range of its numbers, and the share of other values.
BATCHES = [
    ("ord-{:06}", range(100_000), 0.0),
    ("ord-{:06}", range(300), 0.0),
    ("ord-{:06}", range(100_000), 0.001),
    ("ord-{}", range(9000, 10_002), 0.0),
    ("é{:04}", range(10_000), 0.0),
    ("{:012}", range(99_990_000, 100_000_004), 0.0),
    ("ord-{:06}", range(20), 0.0),
]


def create_csv(generator: random.Random, batch_index: int) -> str:
    template, numbers, other_share = BATCHES[batch_index]
    lines = []
    for row in range(9000):
        code = template.format(generator.choice(numbers))
        if generator.random() < other_share:
            code = "other"
        elif generator.random() < 0.01:
            code = ""
        region = generator.randrange(8)
        lines.append(f"{batch_index * 9000 + row},{code},r{region},{generator.random() * 500:.2f}\n")
    return "".join(lines)


def read_rows(connection: Connection, query: str) -> list[str]:
    return sorted(map(repr, connection.execute(query.encode()).fetchall()))


def test_views_and_scans_agree_with_postgres(connection: Connection, postgres: Connection) -> None:
    postgres.execute(TABLE.encode())
    connection.execute(TABLE.replace(' COLLATE "C"', "").encode())
    for index, query in enumerate(QUERIES):
        statement = f"CREATE MATERIALIZED VIEW v{index} WITH (parallelism = 2) AS {query}"
        connection.execute(statement.encode())
    generator = random.Random(1)
    for batch_index in range(len(BATCHES)):
        data = create_csv(generator, batch_index)
        for database in (connection, postgres):
            with database.cursor().copy("COPY events FROM STDIN (FORMAT csv)") as copy:
                copy.write(data)
    # These views read blocks of different formats in one fetch.
    for index, query in enumerate(QUERIES):
        connection.execute(f"CREATE MATERIALIZED VIEW late{index} AS {query}".encode())
    connection.execute("FLUSH")
    for index, query in enumerate(QUERIES):
        expected = read_rows(postgres, query)
        assert expected, query
        assert read_rows(connection, f"TABLE v{index}") == expected, query
        assert read_rows(connection, f"TABLE late{index}") == expected, query
        assert read_rows(connection, query) == expected, query
