"""A staged replacement affects only its own view."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import wait_until

MAX_DELAY_SECONDS = 4


@pytest.mark.parametrize("allows_removed_rows", [False, True])
def test_allow_removed_rows_covers_only_its_statement(cluster, connection, allows_removed_rows):
    connection.execute("CREATE TABLE events (id int) WITH (retention = '5 seconds'); CREATE TABLE other (id int)")
    connection.execute("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM events")
    connection.execute("CREATE MATERIALIZED VIEW unrelated AS TABLE other")
    connection.execute("INSERT INTO events VALUES (1), (2); FLUSH")
    connection.execute(f"""
        BEGIN;
        CREATE OR REPLACE MATERIALIZED VIEW unrelated WITH (allow_removed_rows = {allows_removed_rows})
            AS SELECT id, 1 AS version FROM other;
        CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT count(*), max(id) FROM events""")
    if not wait_until(lambda: cluster.run_sql("TABLE events") == [], 90):
        pytest.fail("retention has not removed the rows of events")
    with contextlib.suppress(psycopg.errors.ObjectNotInPrerequisiteState):
        connection.execute("COMMIT")
    assert cluster.run_sql("SELECT count FROM total") == [(2,)]


@pytest.mark.timing
@pytest.mark.parametrize("has_replacement", [False, True])
def test_view_keeps_committing_when_the_frontend_of_a_commit_fails(start_cluster, has_replacement):
    """The frontend is killed once the first table of its query has committed, while it writes the second."""
    cluster = start_cluster(frontends=2)
    cluster.run_sql("CREATE TABLE events (id int); CREATE TABLE large (id int PRIMARY KEY)")
    cluster.run_sql("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM events")
    query = "INSERT INTO events VALUES (1); INSERT INTO large SELECT generate_series(1, 200000)"
    if has_replacement:
        query = f"CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT count(*), max(id) FROM events; {query}"
    with ThreadPoolExecutor(1) as pool, cluster.connect() as reader:
        pool.submit(cluster.try_sql, query, 60, 1)
        if not wait_until(lambda: reader.execute("TABLE events").fetchall(), 60, 0.005):
            pytest.fail("the write to events has not committed")
        cluster.kill_nodes("frontend-1")
        start_seconds = time.monotonic()
        wait_until(lambda: reader.execute("SELECT count FROM total").fetchall() == [(1,)], 60, 0.05)
        assert time.monotonic() - start_seconds < MAX_DELAY_SECONDS
