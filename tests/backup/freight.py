"""A workload with active retention, whose views are compared with PostgreSQL's result over all rows ever written."""

import contextlib
import subprocess
import threading
from collections.abc import Iterator
from typing import Any

import psycopg

from harness import wait_until

TIMEOUT_SECONDS = 180
PINGS_PER_STEP = 200
TABLES = {
    "pings": ("(step int, truck int, meters int, note text)", "WITH (partitions = 3, retention = '1 second')"),
    "trucks": ("(truck int PRIMARY KEY, carrier int)", ""),
}
VIEWS = {
    "odometer": "SELECT truck, count(*) AS ping_count, sum(meters) AS meters FROM pings GROUP BY truck",
    "latest": "SELECT DISTINCT ON (truck) truck, step, meters FROM pings ORDER BY truck, step DESC, meters",
    "progress": "SELECT max(step) AS step, count(*) AS ping_count, count(DISTINCT note) AS note_count FROM pings",
    "fleet": "SELECT carrier, count(*) AS truck_count FROM trucks GROUP BY carrier",
    "carriers": "SELECT carrier, sum(meters) AS meters FROM pings JOIN trucks USING (truck) GROUP BY carrier",
    "positions": "SELECT * FROM odometer JOIN (SELECT truck, step FROM latest) l USING (truck) NATURAL JOIN trucks",
    "leaders": "SELECT truck, ping_count FROM positions ORDER BY ping_count DESC, truck LIMIT 5",
}


def format_step(step: int) -> list[str]:
    """The second statement is idempotent."""
    return [
        f"""INSERT INTO pings SELECT {step}, (n * n + {step}) % 97, n + {step},
            nullif('note ' || (n + {step}) % 300, 'note 7') FROM generate_series(1, {PINGS_PER_STEP}) n""",
        f"""INSERT INTO trucks SELECT (n + 7 * {step}) % 97, (n + {step}) % 5 FROM generate_series(1, 20) n
            ON CONFLICT (truck) DO UPDATE SET carrier = excluded.carrier""",
    ]


def run_step(connection: psycopg.Connection, step: int) -> None:
    for statement in format_step(step):
        connection.execute(f"SET termflow.write_id = 'freight:{step}'")
        connection.execute(statement)


def create_schema(connection: psycopg.Connection, postgres: psycopg.Connection) -> None:
    for name, (columns, options) in TABLES.items():
        connection.execute(f"CREATE TABLE {name} {columns} {options}")
        postgres.execute(f"CREATE TABLE {name} {columns}")
    for name, query in VIEWS.items():
        connection.execute(f"CREATE MATERIALIZED VIEW {name} AS {query}")
        postgres.execute(f"CREATE VIEW {name} AS {query}")


def check_views(connection: psycopg.Connection, postgres: psycopg.Connection, last_step: int) -> None:
    """Compares every view of postgres, after it has caught up with last_step."""
    postgres.execute("TRUNCATE pings, trucks")
    for step in range(1, last_step + 1):
        for statement in format_step(step):
            postgres.execute(statement)
    connection.execute("FLUSH")
    for (name,) in postgres.execute("SELECT viewname FROM pg_views WHERE schemaname = 'public'").fetchall():
        actual, expected = (
            sorted(client.execute(f"TABLE {name}").fetchall(), key=str) for client in (connection, postgres)
        )
        assert actual == expected, name


def wait_for_removal(connection: psycopg.Connection, step: int, table: str = "pings") -> None:
    query = f"SELECT count(*) FROM {table} WHERE step <= {step}"

    def is_removed() -> bool:
        try:
            return connection.execute(query).fetchall() == [(0,)]
        except psycopg.errors.SerializationFailure:  # Retention has overtaken the scan.
            return False

    assert wait_until(is_removed, TIMEOUT_SECONDS)


@contextlib.contextmanager
def write_steps(connection: psycopg.Connection, steps: list[int]) -> Iterator[None]:
    """Continues after the last of steps on another thread, and appends each acknowledged step."""
    is_stopped = threading.Event()
    failures = []

    def write_until_stopped() -> None:
        try:
            while not is_stopped.wait(0.02):
                run_step(connection, steps[-1] + 1)
                steps.append(steps[-1] + 1)
        except psycopg.Error as failure:
            failures.append(failure)

    thread = threading.Thread(target=write_until_stopped)
    thread.start()
    try:
        yield
    finally:
        is_stopped.set()
        thread.join()
    assert failures == []


def run_command(port: int, *arguments: Any, expected_status: int = 0, **options: Any) -> str:
    command = ["bin/termflow", *map(str, arguments), "--frontend", f"127.0.0.1:{port}"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=300, check=False, **options)
    assert result.returncode == expected_status, result.stdout + result.stderr
    return result.stdout + result.stderr
