"""A PostgreSQL sink continues after a change of a column's type that keeps every value."""

import psycopg
import pytest

from sinks.test_postgres import create_sink
from sinks.topics import run_epochs
from support.servers import LocalCluster

OPEN_BUG = pytest.mark.open_bug("PROMISE-941")


@pytest.mark.parametrize(
    ("view_type", "narrow_type", "wide_type", "small_value", "large_value"),
    [
        pytest.param("numeric", "numeric(4, 2)", "numeric(9, 4)", "1.5", "1000", id="numeric"),
        pytest.param("numeric[]", "numeric(4, 2)[]", "numeric(9, 4)[]", "{1.5}", "{1000}", id="array", marks=OPEN_BUG),
        pytest.param("numeric", "numeric(4, 2)", "amount_domain", "1.5", "1000", id="domain", marks=OPEN_BUG),
        pytest.param("date", "date", "timestamp", "2026-01-01", "2026-01-02", id="date", marks=OPEN_BUG),
    ],
)
def test_widened_column_does_not_stop_the_sink(
    cluster: LocalCluster,
    postgres: psycopg.Connection,
    view_type: str,
    narrow_type: str,
    wide_type: str,
    small_value: str,
    large_value: str,
) -> None:
    cluster.run_sql(f"CREATE TABLE t (id int PRIMARY KEY, value {view_type})")
    cluster.run_sql("CREATE MATERIALIZED VIEW v AS TABLE t")
    run_epochs(cluster, f"INSERT INTO t VALUES (1, '{small_value}')")
    postgres.execute(
        f"""CREATE DOMAIN amount_domain AS numeric(9, 2);
        CREATE TABLE target (id int PRIMARY KEY, value {narrow_type} CONSTRAINT one_row CHECK (id = 1))""".encode()
    )
    sink = create_sink(cluster, postgres)
    sink.wait_for_delivery()
    # The stop makes the test independent of the interval of scans, because RESUME compares the whole table.
    run_epochs(cluster, f"INSERT INTO t VALUES (2, '{large_value}')")
    assert "RESUME" in sink.wait_for_stop()
    postgres.execute(f"ALTER TABLE target DROP CONSTRAINT one_row, ALTER value TYPE {wide_type}".encode())
    assert postgres.execute(f"SELECT value = '{small_value}' FROM target".encode()).fetchall() == [(True,)]
    sink.run_sql(f"ALTER SINK {sink.name} RESUME")
    sink.wait_for_status("state = 'RUNNING' AND lag_ms = 0 OR state = 'STOPPED' AND last_error LIKE '%differs%'")
    assert sink.get_status("state, last_error") == ("RUNNING", None)
    sink.wait_for_delivery()
    assert postgres.execute("SELECT id FROM target ORDER BY id").fetchall() == [(1,), (2,)]
