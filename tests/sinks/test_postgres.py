"""Sinks to a PostgreSQL table."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import psycopg
import pytest

from harness import wait_until
from sinks.topics import TIMEOUT_SECONDS, SinkStatus, create_name, create_view, run_epochs
from support.servers import LocalCluster

TARGET = "CREATE TABLE target (id int PRIMARY KEY, amount int)"


def format_url(postgres: psycopg.Connection, user: str = "termflow") -> str:
    return f"postgresql://{user}@127.0.0.1:{postgres.info.port}/termflow"


def create_sink(
    cluster: LocalCluster, postgres: psycopg.Connection, options: str = "table = 'public.target', key = 'id'"
) -> SinkStatus:
    sink = SinkStatus(cluster, create_name())
    url = format_url(postgres)
    sink.run_sql(f"CREATE SINK {sink.name} FROM v WITH (connector = 'postgres', url = '{url}', {options})")
    return sink


def read_target(sink: SinkStatus, postgres: psycopg.Connection, table: str = "target") -> list[tuple[Any, ...]]:
    sink.wait_for_delivery()
    return postgres.execute(f"SELECT * FROM {table} ORDER BY 1, 2".encode()).fetchall()


def wait_for_failure(sink: SinkStatus, text: str) -> None:
    sink.wait_for_status(f"state = 'FAILING' AND last_error LIKE '%{text}%'")


def test_snapshot_replaces_other_rows_and_keeps_references(cluster: LocalCluster, postgres: psycopg.Connection) -> None:
    create_view(cluster)
    run_epochs(cluster, "INSERT INTO t VALUES (1, 1), (2, 2)")
    postgres.execute(f"""{TARGET}; INSERT INTO target VALUES (1, 9), (7, 9);
        CREATE TABLE notes (id int REFERENCES target ON DELETE CASCADE); INSERT INTO notes VALUES (1)""")
    sink = create_sink(cluster, postgres)
    assert read_target(sink, postgres) == [(1, 1), (2, 2)]
    assert postgres.execute("TABLE notes").fetchall() == [(1,)]
    run_epochs(cluster, "DELETE FROM t; INSERT INTO t VALUES (2, 1), (3, 2)")
    assert read_target(sink, postgres) == [(2, 1), (3, 2)]
    cluster.run_sql("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id + 1 AS id, amount FROM t")
    assert read_target(sink, postgres) == [(3, 1), (4, 2)]

    cluster.run_sql(f"DROP SINK {sink.name}")
    assert wait_until(lambda: not postgres.execute("TABLE termflow_sink_progress").fetchall(), TIMEOUT_SECONDS)
    run_epochs(cluster, "DELETE FROM t")
    assert read_target(create_sink(cluster, postgres), postgres) == []


def test_without_snapshot_existing_rows_stay(cluster: LocalCluster, postgres: psycopg.Connection) -> None:
    create_view(cluster)
    run_epochs(cluster, "INSERT INTO t VALUES (1, 1), (2, 2)")
    postgres.execute(f"{TARGET}; INSERT INTO target VALUES (3, 9), (7, 9)")
    sink = create_sink(cluster, postgres, "table = 'target', key = 'id', snapshot = false")
    run_epochs(cluster, "INSERT INTO t VALUES (3, 3); UPDATE t SET amount = 5 WHERE id = 1; DELETE FROM t WHERE id = 2")
    assert read_target(sink, postgres) == [(1, 5), (3, 3), (7, 9)]


def test_values_and_names_stay_data(cluster: LocalCluster, postgres: psycopg.Connection) -> None:
    columns = """id int PRIMARY KEY, "a""; ?{fn}%s" text, b bytea, c numeric, d float8, e timestamptz, f interval,
        g jsonb, h text[], i date, j boolean, k uuid, group_id timestamp, c0 time, "select" real"""
    values = r"""(1, E'\\.\n\t\\N''); DROP TABLE x; é\r', '\x00ff5c', 1.50, 'NaN', '2026-01-02 03:04:05.678+02',
        '-1 day +02:03:04', '{"a": "\\\n"}', ARRAY['NULL', NULL, 'a,"b'], 'infinity', true,
        'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '0044-03-15 12:00 BC', '24:00', 1e-40)"""
    postgres.execute("ALTER DATABASE termflow SET IntervalStyle = sql_standard")
    postgres.execute("ALTER DATABASE termflow SET array_nulls = off")
    postgres.execute(f'CREATE SCHEMA "S?"; CREATE TABLE "S?"."T.""1" ({columns})'.encode())
    postgres.execute(f"CREATE TABLE expected ({columns})".encode())
    cluster.run_sql(f"CREATE TABLE t ({columns}); CREATE MATERIALIZED VIEW v AS TABLE t")
    sink = create_sink(cluster, postgres, """table = '"S?"."T.""1"', key = 'id'""")
    for statement in (f"INSERT INTO @ VALUES {values}", "INSERT INTO @ (id) VALUES (2)", "UPDATE @ SET c = c + 1"):
        run_epochs(cluster, statement.replace("@", "t"))
        postgres.execute(statement.replace("@", "expected").encode())
        rows = read_target(sink, postgres, '(SELECT id, r::text FROM "S?"."T.""1" r) AS rows')
        assert rows == postgres.execute("SELECT id, r::text FROM expected r ORDER BY 1").fetchall()


def test_keys_with_null_and_without_other_columns(cluster: LocalCluster, postgres: psycopg.Connection) -> None:
    create_view(cluster, "SELECT DISTINCT nullif(id % 3, 0) AS id, amount FROM t")
    run_epochs(cluster, "INSERT INTO t VALUES (1, NULL), (3, NULL), (6, 1)")
    postgres.execute("CREATE TABLE target (id int, amount int, UNIQUE (amount, id))")
    postgres.execute("INSERT INTO target VALUES (NULL, NULL), (NULL, 8), (2, NULL)")
    sink = create_sink(cluster, postgres, "table = 'target', key = 'id, amount'")
    assert read_target(sink, postgres) == [(1, None), (None, 1), (None, None)]
    run_epochs(cluster, "UPDATE t SET amount = 4 WHERE id = 3; INSERT INTO t VALUES (2, NULL), (4, 4)")
    assert read_target(sink, postgres) == [(1, 4), (1, None), (2, None), (None, 1), (None, 4)]


@pytest.mark.parametrize("is_in_snapshot", [False, True])
def test_keys_that_the_target_merges_stop_the_sink(
    cluster: LocalCluster, postgres: psycopg.Connection, is_in_snapshot: bool
) -> None:
    create_view(cluster, "SELECT id / 10.0 AS id, amount FROM t")
    postgres.execute("CREATE TABLE target (id numeric(5) PRIMARY KEY, amount int); INSERT INTO target VALUES (1, 1)")
    run_epochs(cluster, "INSERT INTO t VALUES (10, 1)" + ", (11, 2)" * is_in_snapshot)
    sink = create_sink(cluster, postgres)
    if not is_in_snapshot:
        sink.wait_for_delivery()
        run_epochs(cluster, "INSERT INTO t VALUES (11, 2)")
    assert "RESUME" in sink.wait_for_stop()
    assert postgres.execute("TABLE target").fetchall() == [(1, 1)]
    postgres.execute("ALTER TABLE target ALTER id TYPE numeric")
    sink.run_sql(f"ALTER SINK {sink.name} RESUME")
    assert [(float(key), amount) for key, amount in read_target(sink, postgres)] == [(1, 1), (1.1, 2)]


def test_widened_column_keeps_later_values(cluster: LocalCluster, postgres: psycopg.Connection) -> None:
    create_view(cluster, "SELECT id, amount / 8.0 AS amount FROM t")
    postgres.execute("CREATE TABLE target (id int PRIMARY KEY, amount numeric(5, 1))")
    sink = create_sink(cluster, postgres)
    run_epochs(cluster, "INSERT INTO t VALUES (1, 8)")
    sink.wait_for_delivery()
    postgres.execute("ALTER TABLE target ALTER amount TYPE numeric")
    run_epochs(cluster, "INSERT INTO t VALUES (2, 1)")
    assert read_target(sink, postgres) == [(1, 1), (2, 0.125)]


@pytest.mark.parametrize("statement", ["DELETE FROM t", "UPDATE t SET amount = 2"])
def test_missing_row_stops_the_sink(cluster: LocalCluster, postgres: psycopg.Connection, statement: str) -> None:
    create_view(cluster, "SELECT id / 10.0 AS id, amount FROM t")
    postgres.execute("CREATE TABLE target (id numeric(5) PRIMARY KEY, amount int)")
    run_epochs(cluster, "INSERT INTO t VALUES (12, 1)")
    sink = create_sink(cluster, postgres)
    sink.wait_for_delivery()
    postgres.execute("ALTER TABLE target ALTER id TYPE numeric")
    run_epochs(cluster, statement)
    assert "has 0 of the 1 rows" in sink.wait_for_stop()
    assert postgres.execute("TABLE target").fetchall() == [(1, 1)]


def test_trigger_can_skip_an_update_that_changes_nothing(cluster: LocalCluster, postgres: psycopg.Connection) -> None:
    create_view(cluster, "SELECT id, amount / 10.0 AS amount FROM t")
    run_epochs(cluster, "INSERT INTO t VALUES (1, 10)")
    postgres.execute("""CREATE TABLE target (id int PRIMARY KEY, amount numeric(5)); INSERT INTO target VALUES (1, 1);
        CREATE TRIGGER s BEFORE UPDATE ON target FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()""")
    sink = create_sink(cluster, postgres)
    sink.wait_for_delivery()
    run_epochs(cluster, "UPDATE t SET amount = 11")
    assert read_target(sink, postgres) == [(1, 1)]


def test_sink_waits_for_a_suitable_table(cluster: LocalCluster, postgres: psycopg.Connection) -> None:
    create_view(cluster)
    run_epochs(cluster, "INSERT INTO t VALUES (1, 1)")
    sink = create_sink(cluster, postgres)
    for expected_error, remedy in (
        ("does not exist", "CREATE UNLOGGED TABLE target (id int)"),
        ("UNLOGGED", "ALTER TABLE target SET LOGGED"),
        ('no column "amount"', "ALTER TABLE target ADD amount int, ADD UNIQUE (id, amount)"),
        ("unique index on (id)", "CREATE UNIQUE INDEX ON target (id) INCLUDE (amount)"),
    ):
        wait_for_failure(sink, expected_error)
        postgres.execute(remedy.encode())
    assert read_target(sink, postgres) == [(1, 1)]
    postgres.execute(f"DROP TABLE target; {TARGET}")
    assert "is not the one that has the delivered rows" in sink.wait_for_stop()


def test_second_sink_waits_and_lost_progress_stops(cluster: LocalCluster, postgres: psycopg.Connection) -> None:
    create_view(cluster)
    postgres.execute(TARGET)
    first = create_sink(cluster, postgres)
    first.wait_for_delivery()
    second = create_sink(cluster, postgres)
    wait_for_failure(second, first.name)
    cluster.run_sql(f"DROP SINK {first.name}")
    second.wait_for_delivery()
    ((old_progress,),) = postgres.execute("SELECT progress FROM termflow_sink_progress").fetchall()
    run_epochs(cluster, "INSERT INTO t VALUES (1, 1)")
    assert read_target(second, postgres) == [(1, 1)]
    postgres.execute("UPDATE termflow_sink_progress SET progress = %s", [old_progress])
    assert "has lost transactions" in second.wait_for_stop()


def test_statement_outlasts_the_probes_and_timeouts(cluster: LocalCluster, postgres: psycopg.Connection) -> None:
    create_view(cluster)
    run_epochs(cluster, "INSERT INTO t VALUES (1, 1)")
    postgres.execute(f"""{TARGET}; CREATE SEQUENCE attempts;
        CREATE FUNCTION delay_row() RETURNS trigger LANGUAGE plpgsql AS
          $$ BEGIN PERFORM nextval('attempts'), pg_sleep(13); RETURN NEW; END $$;
        CREATE TRIGGER delay BEFORE INSERT ON target FOR EACH ROW EXECUTE FUNCTION delay_row();
        ALTER DATABASE termflow SET statement_timeout = '5s'""")
    assert read_target(create_sink(cluster, postgres), postgres) == [(1, 1)]
    assert postgres.execute("SELECT last_value FROM attempts").fetchall() == [(1,)]


@pytest.mark.parametrize(
    "options",
    [
        "url = 'postgresql://u:hunter2@127.0.0.1/d', table = 't', key = 'id'",
        "url = 'postgresql://u@127.0.0.1/d?socketFactory=hunter2', table = 't', key = 'id'",
        "url = 'postgresql://u@127.0.0.1/d', table = 't', key = 'id', password = 'hunter2'",
        "url = 'postgresql://u@127.0.0.1/d', table = 't; DROP TABLE t', key = 'id'",
        "url = 'postgresql://u@127.0.0.1/d', table = 't'",
        "url = 'postgresql://u@127.0.0.1/d', key = 'id'",
        "table = 't', key = 'id'",
    ],
)
def test_invalid_options_are_refused(cluster: LocalCluster, options: str) -> None:
    create_view(cluster)
    with pytest.raises(psycopg.errors.InvalidParameterValue) as failure:
        cluster.run_sql(f"CREATE SINK s FROM v WITH (connector = 'postgres', {options})")
    assert "hunter2" not in str(failure.value.diag.message_primary)


def test_connection_file_and_least_privileges(
    start_cluster: Callable[..., LocalCluster], postgres: psycopg.Connection, tmp_path: Path
) -> None:
    cluster = start_cluster(workers=1, environment={"TERMFLOW_POSTGRES_DIRECTORY": str(tmp_path)})
    create_view(cluster)
    run_epochs(cluster, "INSERT INTO t VALUES (1, 1)")
    role = create_name()
    postgres.execute(
        f"""{TARGET}; CREATE ROLE {role} LOGIN PASSWORD 'hunter2'; GRANT CREATE ON SCHEMA public TO {role};
        GRANT SELECT, INSERT, UPDATE, DELETE ON target TO {role}""".encode()
    )
    rules = Path(postgres.execute("SHOW hba_file").fetchall()[0][0])
    rules.write_text(f"host all {role} 127.0.0.1/32 scram-sha-256\n{rules.read_text()}")
    postgres.execute("SELECT pg_reload_conf()")
    file = tmp_path / "reports.properties"
    file.write_text(f"url={format_url(postgres, role)}\npassword=hunter1\n")
    sink = SinkStatus(cluster, "s")
    sink.run_sql("CREATE SINK s FROM v WITH (connector = 'postgres', connection = 'reports', table = target, key = id)")
    wait_for_failure(sink, "password authentication failed")
    file.write_text(f"url={format_url(postgres, role)}\npassword=hunter2\n")
    assert read_target(sink, postgres) == [(1, 1)]
    assert not any("hunter" in path.read_text() for path in Path(cluster.directory, "logs").iterdir())
    cluster.run_sql("DROP SINK s")
    assert wait_until(lambda: not postgres.execute("TABLE termflow_sink_progress").fetchall(), TIMEOUT_SECONDS)
    postgres.execute(f"DROP OWNED BY {role}; DROP ROLE {role}".encode())
