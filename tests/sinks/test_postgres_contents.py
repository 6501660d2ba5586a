"""A PostgreSQL sink stops when its table differs from the view, whatever has changed it."""

from collections.abc import Callable

import psycopg
import pytest

from sinks.test_postgres import TARGET, create_sink, read_target
from sinks.topics import create_view, run_epochs
from support.servers import LocalCluster


def create_trigger(postgres: psycopg.Connection, events: str, body: str) -> None:
    postgres.execute(
        f"""CREATE FUNCTION handle_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body}; END $$;
        CREATE TRIGGER handler {events} ON target FOR EACH ROW EXECUTE FUNCTION handle_row()""".encode()
    )


@pytest.mark.parametrize("has_snapshot", [False, True])
def test_change_that_a_trigger_alters_is_not_committed(
    cluster: LocalCluster, postgres: psycopg.Connection, has_snapshot: bool
) -> None:
    create_view(cluster)
    postgres.execute(TARGET)
    sink = create_sink(cluster, postgres, f"table = 'target', key = 'id', snapshot = {has_snapshot}")
    for events, body, statement in [
        ("BEFORE INSERT", "RETURN NULL", "INSERT INTO t VALUES (1, 1)"),
        ("BEFORE INSERT", "NEW.amount := 0; RETURN NEW", "INSERT INTO t VALUES (2, 2)"),
        ("AFTER INSERT", "UPDATE target SET amount = 0 WHERE id = 3; RETURN NULL", "INSERT INTO t VALUES (3, 3)"),
        ("BEFORE UPDATE", "RETURN NULL", "UPDATE t SET amount = 4"),
        ("BEFORE UPDATE", "RETURN OLD", "UPDATE t SET amount = 5"),
        ("BEFORE UPDATE", "RAISE 'refused' USING ERRCODE = 'U0001'", "UPDATE t SET amount = 6"),
        ("BEFORE DELETE", "RETURN NULL", "DELETE FROM t WHERE id = 1"),
    ]:
        rows = read_target(sink, postgres)
        create_trigger(postgres, events, body)
        run_epochs(cluster, statement)
        assert "RESUME" in sink.wait_for_stop(), body
        assert postgres.execute("TABLE target ORDER BY 1").fetchall() == rows
        postgres.execute("DROP FUNCTION handle_row CASCADE")
        sink.run_sql(f"ALTER SINK {sink.name} RESUME")
        assert read_target(sink, postgres) == cluster.run_sql("SELECT * FROM v ORDER BY 1")


def test_snapshot_stops_at_rows_with_one_null_key(cluster: LocalCluster, postgres: psycopg.Connection) -> None:
    create_view(cluster, "SELECT id, NULL::int AS part, amount FROM t")
    run_epochs(cluster, "INSERT INTO t VALUES (1, 1), (2, 2)")
    postgres.execute("""CREATE TABLE target (id int, part int, amount int, UNIQUE (id, part));
        INSERT INTO target VALUES (1, NULL, 8), (1, NULL, 9)""")
    sink = create_sink(cluster, postgres, "table = 'target', key = 'id, part'")
    assert "stores 3 rows for 2" in sink.wait_for_stop()
    postgres.execute("DELETE FROM target WHERE amount = 9")
    sink.run_sql(f"ALTER SINK {sink.name} RESUME")
    assert read_target(sink, postgres) == [(1, None, 1), (2, None, 2)]


def test_other_writes_stop_the_sink_until_they_are_undone(cluster: LocalCluster, postgres: psycopg.Connection) -> None:
    create_view(cluster)
    run_epochs(cluster, "INSERT INTO t VALUES (1, 0), (2, 0)")
    postgres.execute("""CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1), (2), (3);
        CREATE TABLE target (id int PRIMARY KEY REFERENCES parents ON DELETE CASCADE, amount int)""")
    sink = create_sink(cluster, postgres)
    for amount, statement in enumerate(
        [
            "UPDATE target SET amount = NULL WHERE id = 1",
            "INSERT INTO target VALUES (3, 0)",
            "TRUNCATE target",
            "DELETE FROM parents WHERE id = 2",
        ]
    ):
        run_epochs(cluster, f"UPDATE t SET amount = {amount}")
        assert read_target(sink, postgres) == [(1, amount), (2, amount)]
        postgres.execute(statement.encode())
        assert "differs from the view" in sink.wait_for_stop()
        sink.run_sql(f"ALTER SINK {sink.name} RESUME")
        assert "differs from the view" in sink.wait_for_stop()
        postgres.execute(
            f"""INSERT INTO parents VALUES (2) ON CONFLICT DO NOTHING;
            DELETE FROM target; INSERT INTO target VALUES (1, {amount}), (2, {amount})""".encode()
        )
        sink.run_sql(f"ALTER SINK {sink.name} RESUME")
    sink.wait_for_delivery()


def test_maintenance_changes_no_checksum(cluster: LocalCluster, postgres: psycopg.Connection) -> None:
    create_view(cluster, "SELECT id, amount, 'a' AS code, timestamp '2026-01-01' AS at FROM t")
    run_epochs(cluster, "INSERT INTO t VALUES (1, 1), (2, 2)")
    postgres.execute("CREATE TABLE target (id int PRIMARY KEY, amount int, code char(2), at timestamp, note text)")
    sink = create_sink(cluster, postgres)
    sink.wait_for_delivery()
    postgres.execute("VACUUM FULL target")
    postgres.execute("""UPDATE target SET note = 'read'; ALTER TABLE target ADD other int DEFAULT 1,
        ALTER id TYPE bigint, ALTER amount TYPE numeric(9, 2), ALTER code TYPE char(4), ALTER at TYPE timestamptz,
        ADD CHECK (amount < 9)""")
    run_epochs(cluster, "UPDATE t SET amount = 3 WHERE id = 1", "UPDATE t SET amount = 9 WHERE id = 2")
    assert "check constraint" in sink.wait_for_stop()
    postgres.execute("ALTER TABLE target DROP CONSTRAINT target_amount_check")
    # RESUME compares the whole table.
    sink.run_sql(f"ALTER SINK {sink.name} RESUME")
    assert read_target(sink, postgres, "(SELECT id, amount FROM target) AS rows") == [(1, 3), (2, 9)]


def test_error_that_quotes_a_large_value_stops_the_sink(cluster: LocalCluster, postgres: psycopg.Connection) -> None:
    create_view(cluster, "SELECT id, repeat('x', amount) AS note FROM t")
    postgres.execute("CREATE TABLE target (id int PRIMARY KEY, note uuid)")
    sink = create_sink(cluster, postgres)
    run_epochs(cluster, "INSERT INTO t VALUES (1, 6000000)")
    error = sink.wait_for_stop()
    assert "invalid input syntax for type uuid" in error
    assert error.endswith("RESUME")
    postgres.execute("ALTER TABLE target ALTER note TYPE text")
    sink.run_sql(f"ALTER SINK {sink.name} RESUME")
    assert read_target(sink, postgres, "(SELECT id, length(note) FROM target) AS rows") == [(1, 6_000_000)]


def test_notices_exceed_the_memory(start_cluster: Callable[..., LocalCluster], postgres: psycopg.Connection) -> None:
    cluster = start_cluster(workers=1, heap_options={"FRONTEND": "-Xmx200m"})
    create_view(cluster)
    run_epochs(cluster, "INSERT INTO t SELECT generate_series(1, 30000), 0")
    postgres.execute(TARGET)
    # No setting keeps the server from sending the level INFO.
    create_trigger(postgres, "BEFORE INSERT", "RAISE INFO '%', repeat('x', 10000); RETURN NEW")
    assert len(read_target(create_sink(cluster, postgres), postgres)) == 30_000
