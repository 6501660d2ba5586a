"""A PostgreSQL sink continues after a change of a column's type exactly if that keeps every value."""

import psycopg
import pytest

from sinks.test_postgres import create_sink
from sinks.topics import SinkStatus, run_epochs
from support.servers import LocalCluster


def change_type(
    cluster: LocalCluster, postgres: psycopg.Connection, view_type: str, old_type: str, new_type: str, value: str
) -> SinkStatus:
    """Changes the type while a constraint has stopped the sink, because RESUME compares the whole table."""
    cluster.run_sql(f"CREATE TABLE t (id int PRIMARY KEY, value {view_type}); CREATE MATERIALIZED VIEW v AS TABLE t")
    run_epochs(cluster, f"INSERT INTO t VALUES (1, '{value}')")
    postgres.execute(
        f"""CREATE DOMAIN amount_domain AS numeric(9, 3);
        CREATE TABLE target (id int PRIMARY KEY CONSTRAINT one_row CHECK (id = 1), value {old_type})""".encode()
    )
    sink = create_sink(cluster, postgres)
    sink.wait_for_delivery()
    run_epochs(cluster, f"INSERT INTO t VALUES (2, '{value}')")
    assert "one_row" in sink.wait_for_stop()
    postgres.execute(f"ALTER TABLE target DROP CONSTRAINT one_row, ALTER value TYPE {new_type}".encode())
    sink.run_sql(f"ALTER SINK {sink.name} RESUME")
    return sink


@pytest.mark.parametrize(
    ("view_type", "old_type", "new_type", "value"),
    [
        ("numeric[]", "numeric(4, 2)[]", "numeric(9, 4)[]", "{1.5}"),
        ("numeric", "numeric(4, 2)", "amount_domain", "1.5"),
        ("date", "date", "timestamp", "2026-01-01"),
        ("real", "real", "float8", "0.1"),
    ],
)
def test_widened_column_does_not_stop_the_sink(
    cluster: LocalCluster, postgres: psycopg.Connection, view_type: str, old_type: str, new_type: str, value: str
) -> None:
    sink = change_type(cluster, postgres, view_type, old_type, new_type, value)
    run_epochs(cluster, "DELETE FROM t WHERE id = 1")
    sink.wait_for_delivery()
    postgres.execute("ALTER TABLE target ADD CONSTRAINT few_rows CHECK (id < 3)")
    run_epochs(cluster, "INSERT INTO t VALUES (3, NULL)")
    assert "few_rows" in sink.wait_for_stop()
    postgres.execute("ALTER TABLE target DROP CONSTRAINT few_rows")
    sink.run_sql(f"ALTER SINK {sink.name} RESUME")
    sink.wait_for_delivery()
    assert postgres.execute("SELECT id FROM target ORDER BY id").fetchall() == [(2,), (3,)]


@pytest.mark.parametrize("new_type", ["numeric(4)", "numeric(9, 4) USING value + 0.001"])
def test_altered_value_stops_the_sink(cluster: LocalCluster, postgres: psycopg.Connection, new_type: str) -> None:
    sink = change_type(cluster, postgres, "numeric", "numeric(4, 2)", new_type, "1.5")
    assert "differs from the view" in sink.wait_for_stop()
