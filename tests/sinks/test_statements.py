"""The statements that define sinks, change their views, and resume them."""

import psycopg
import pytest

from clients_support import KafkaBroker
from harness import wait_until
from sinks.topics import (
    TIMEOUT_SECONDS,
    Sink,
    TopicReader,
    create_name,
    create_sink,
    create_upsert,
    create_view,
    format_definition,
    run_epochs,
)
from support.servers import LocalCluster

SERVERS = "connector = 'kafka', bootstrap_servers = '127.0.0.1:25099'"


def list_sinks(cluster: LocalCluster) -> list[str]:
    return [name for (name,) in cluster.run_sql("SELECT sink_name FROM termflow.sinks ORDER BY 1")]


def check_error(cluster: LocalCluster, statement: str, sql_state: str) -> None:
    assert str(cluster.try_sql(statement)).startswith(f"ERROR {sql_state}"), statement


def test_invalid_definitions_are_refused(cluster: LocalCluster) -> None:
    create_view(cluster)
    for options, sql_state in [
        ("topic = 't'", "22023"),
        ("connector = 'ftp'", "0A000"),
        (f"{SERVERS}, key = 'id'", "22023"),
        (f"{SERVERS}, topic = 't'", "22023"),
        (f"{SERVERS}, topic = 't', key = 'missing'", "42703"),
        (f"{SERVERS}, topic = 't', key = 'id, ID'", "42701"),
        (f"{SERVERS}, topic = 't', key = 'id,'", "22023"),
        (f"{SERVERS}, topic = 't', key = 'id', format = 'csv'", "22023"),
        (f"{SERVERS}, topic = 't', key = 'id', format = 'avro'", "22023"),
        (f"{SERVERS}, topic = 't', key = 'id', password = 'x'", "22023"),
        ("connector = 'kafka', connection = '../x', topic = 't', key = 'id'", "22023"),
        ("connector = 'kafka', connection = 'missing', topic = 't', key = 'id'", "F0000"),
    ]:
        check_error(cluster, f"CREATE SINK s FROM v WITH ({options})", sql_state)
    check_error(cluster, f"CREATE SINK s FROM t WITH ({SERVERS}, topic = 't', key = 'id')", "42809")
    check_error(cluster, "DROP SINK s", "42704")
    check_error(cluster, "ALTER SINK s RESUME", "42704")
    assert list_sinks(cluster) == []


def test_only_administrators_define_sinks(cluster: LocalCluster) -> None:
    create_view(cluster)
    definition = f"CREATE SINK s FROM v WITH ({SERVERS}, topic = 't', key = 'id')"
    cluster.run_sql(f"{definition}; CREATE ROLE loader LOGIN WRITER")
    with psycopg.connect(host="127.0.0.1", port=cluster.port, user="loader", dbname="termflow") as loader:
        loader.autocommit = True
        for statement in (definition.replace("SINK s", "SINK other"), "ALTER SINK s RESUME", "DROP SINK s"):
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                loader.execute(statement)


def test_definitions_are_atomic(cluster: LocalCluster, kafka: KafkaBroker, reader: TopicReader) -> None:
    sink = Sink(cluster, create_name(), reader)
    definition = format_definition(sink.name, kafka, "key = 'id'")
    script = f"CREATE TABLE t (id int PRIMARY KEY, amount int); CREATE MATERIALIZED VIEW v AS TABLE t; {definition}"
    check_error(cluster, f"{script}; SELECT 1 / 0", "22012")
    assert list_sinks(cluster) == []
    cluster.run_sql(script)
    check_error(cluster, definition, "42710")
    cluster.run_sql(definition.replace("SINK", "SINK IF NOT EXISTS"))
    check_error(cluster, f"DROP SINK {sink.name}; SELECT 1 / 0", "22012")
    check_error(cluster, "DROP MATERIALIZED VIEW v", "2BP01")
    check_error(cluster, "SELECT 1; DROP MATERIALIZED VIEW v", "2BP01")
    run_epochs(cluster, "INSERT INTO t VALUES (1, 10)")
    sink.check_pairs([create_upsert(1, 10)])
    cluster.run_sql(
        f"DROP SINK {sink.name}; DROP MATERIALIZED VIEW v; CREATE MATERIALIZED VIEW v AS TABLE t; {definition}"
    )
    sink.check_pairs([create_upsert(1, 10)] * 2)
    cluster.run_sql("SELECT 1; DROP TABLE t CASCADE")
    assert list_sinks(cluster) == []


def test_sink_continues_through_changes_of_its_view(
    cluster: LocalCluster, kafka: KafkaBroker, reader: TopicReader
) -> None:
    create_view(cluster)
    sink = create_sink(cluster, kafka, reader, "key = 'id'")
    replace = "CREATE OR REPLACE MATERIALIZED VIEW w AS SELECT"
    run_epochs(
        cluster,
        "INSERT INTO t VALUES (1, 10)",
        "ALTER MATERIALIZED VIEW v RESET",
        "INSERT INTO t VALUES (2, 20)",
        "ALTER MATERIALIZED VIEW v SET (parallelism = 1)",
        "ALTER MATERIALIZED VIEW v RENAME TO w",
        "INSERT INTO t VALUES (3, 30)",
        f"{replace} 'added' AS note, amount, id FROM t WHERE id > 1",
        f"SELECT 1; {replace} id, CASE id WHEN 2 THEN 0 ELSE amount END AS amount FROM t WHERE id > 1",
        "DELETE FROM t WHERE id = 3",
    )
    check_error(cluster, f"{replace} id FROM t", "2BP01")
    check_error(cluster, f"SELECT 1; {replace} id, amount::text FROM t", "2BP01")
    check_error(cluster, "ALTER MATERIALIZED VIEW w RENAME COLUMN amount TO cents", "2BP01")
    changes = [(1, 10), (2, 20), (3, 30), (1, None), (2, 0), (3, None)]
    sink.check_pairs([create_upsert(*change) for change in changes])


def test_duplicate_key_stops_the_sink_until_resume(
    cluster: LocalCluster, kafka: KafkaBroker, reader: TopicReader
) -> None:
    create_view(cluster, "SELECT id % 10 AS id, amount FROM t")
    sink = create_sink(cluster, kafka, reader, "key = 'id'")
    run_epochs(cluster, "INSERT INTO t VALUES (1, 10)", "INSERT INTO t VALUES (11, 11)")
    assert "duplicate rows with (id)=(1)" in sink.wait_for_stop()
    run_epochs(cluster, "DELETE FROM t WHERE id = 1", "INSERT INTO t VALUES (2, 20)")
    assert reader.read_pairs(sink.name) == [create_upsert(1, 10)]
    cluster.run_sql(f"ALTER SINK {sink.name} RESUME")
    sink.check_pairs([create_upsert(1, 10), create_upsert(1, 11), create_upsert(2, 20)])


def test_oversized_record_stops_the_sink_without_a_loss(
    cluster: LocalCluster, kafka: KafkaBroker, reader: TopicReader
) -> None:
    create_view(cluster, "SELECT id, repeat('x', amount) AS note FROM t")
    sink = Sink(cluster, create_name(), reader)
    kafka.run_command("create", sink.name, 1, "max.message.bytes=10000")
    cluster.run_sql(format_definition(sink.name, kafka, "key = 'id'"))
    run_epochs(cluster, "INSERT INTO t VALUES (1, 1)", "INSERT INTO t VALUES (2, 20000)", "DELETE FROM t WHERE id = 2")
    assert "max.message.bytes" in sink.wait_for_stop()
    kafka.run_command("configure", sink.name, "max.message.bytes", 100000)
    cluster.run_sql(f"ALTER SINK {sink.name} RESUME")
    sink.check_pairs(
        [({"id": 1}, {"id": 1, "note": "x"}), ({"id": 2}, {"id": 2, "note": "x" * 20000}), ({"id": 2}, None)]
    )


def test_replaced_topic_stops_the_sink(cluster: LocalCluster, kafka: KafkaBroker, reader: TopicReader) -> None:
    create_view(cluster)
    sink = create_sink(cluster, kafka, reader, "key = 'id'")
    run_epochs(cluster, "INSERT INTO t VALUES (1, 10)")
    sink.wait_for_delivery()
    kafka.run_command("delete", sink.name)
    assert "drop the sink and create it again" in sink.wait_for_stop()


def test_added_partitions_move_no_key(cluster: LocalCluster, kafka: KafkaBroker, reader: TopicReader) -> None:
    create_view(cluster)
    sink = create_sink(cluster, kafka, reader, "key = 'id', partitions = 2")
    run_epochs(cluster, "INSERT INTO t SELECT generate_series(1, 50), 0")
    sink.wait_for_delivery()
    kafka.run_command("grow", sink.name, 5)
    run_epochs(cluster, "UPDATE t SET amount = 1")
    records = sink.read_records(lambda records: len(records) >= 100)
    assert len({(record.key, record.partition) for record in records}) == 50


def test_sink_of_a_view_in_a_schema(cluster: LocalCluster, kafka: KafkaBroker, reader: TopicReader) -> None:
    cluster.run_sql("CREATE SCHEMA fleet; CREATE TABLE fleet.t (id int, amount int); CREATE ROLE analyst LOGIN")
    cluster.run_sql("CREATE MATERIALIZED VIEW fleet.v WITH (retain_changes = '1 hour') AS TABLE fleet.t")
    sink = create_sink(cluster, kafka, reader, "key = 'id'", "fleet.v")
    run_epochs(cluster, "INSERT INTO fleet.t VALUES (1, 10)", "ALTER MATERIALIZED VIEW fleet.v SET SCHEMA public")
    run_epochs(cluster, "INSERT INTO fleet.t VALUES (2, 20)")
    sink.check_pairs([create_upsert(1, 10), create_upsert(2, 20)])
    with psycopg.connect(host="127.0.0.1", port=cluster.port, user="analyst", dbname="termflow") as analyst:
        assert analyst.execute("TABLE termflow.sinks").fetchall() == []
    cluster.run_sql("ALTER TABLE fleet.t OWNER TO analyst; ALTER MATERIALIZED VIEW v OWNER TO analyst")
    check_error(cluster, "DROP OWNED BY analyst", "2BP01")
    cluster.run_sql("DROP SCHEMA fleet CASCADE")
    assert list_sinks(cluster) == []


@pytest.mark.parametrize(
    "query",
    [
        "{sink}; INSERT INTO t VALUES (1, 1)",
        "DROP TABLE other; {sink}; INSERT INTO t VALUES (1, 1); FLUSH",
        "DROP TABLE t CASCADE; CREATE TABLE t (id int, amount int); CREATE MATERIALIZED VIEW v AS TABLE t; {sink};"
        " INSERT INTO t VALUES (1, 1)",
        "{sink}; CREATE OR REPLACE MATERIALIZED VIEW v AS TABLE t UNION ALL SELECT 1, 1",
    ],
    ids=["write", "flush_after_drop", "new_view", "replacement"],
)
def test_sink_without_snapshot_receives_the_rest_of_its_query(
    cluster: LocalCluster, kafka: KafkaBroker, reader: TopicReader, query: str
) -> None:
    create_view(cluster)
    run_epochs(cluster, "CREATE TABLE other (id int)", "INSERT INTO t VALUES (0, 0)")
    sink = Sink(cluster, create_name(), reader)
    query = query.format(sink=format_definition(sink.name, kafka, "envelope = 'append', snapshot = false"))
    check_error(cluster, f"{query}; TABLE missing", "42P01")
    check_error(cluster, f"BEGIN; {query}; COMMIT", "25001")
    assert list_sinks(cluster) == []
    cluster.run_sql(query)
    sink.check_pairs([(None, {"id": 1, "amount": 1})])


def test_sink_without_snapshot_delivers_no_earlier_write(
    cluster: LocalCluster, kafka: KafkaBroker, reader: TopicReader
) -> None:
    create_view(cluster, "SELECT id, 1 / amount AS amount FROM t")
    sink = Sink(cluster, create_name(), reader)
    definition = format_definition(sink.name, kafka, "envelope = 'append', snapshot = false")
    new_view = "CREATE MATERIALIZED VIEW w AS TABLE v; " + definition.replace("FROM v", "FROM w")
    for statements in (definition, new_view):
        check_error(cluster, f"INSERT INTO t VALUES (1, 1); {statements}", "25001")
    run_epochs(cluster, "INSERT INTO t VALUES (2, 0), (3, 1)")
    check_error(cluster, definition, "55000")
    assert list_sinks(cluster) == []
    cluster.run_sql("DELETE FROM t WHERE id = 2")
    assert wait_until(lambda: cluster.run_sql("TABLE v") == [(3, 1)], TIMEOUT_SECONDS)
    cluster.run_sql(f"INSERT INTO t VALUES (4, 1); FLUSH; {definition}; INSERT INTO t VALUES (5, 1)")
    sink.check_pairs([(None, {"id": 5, "amount": 1})])


def test_sink_without_snapshot_omits_the_rows_of_a_new_table(
    cluster: LocalCluster, kafka: KafkaBroker, reader: TopicReader
) -> None:
    sink = Sink(cluster, create_name(), reader)
    definition = format_definition(sink.name, kafka, "envelope = 'append', snapshot = false")
    cluster.run_sql(
        f"CREATE TABLE t (id int); CREATE MATERIALIZED VIEW v AS TABLE t; INSERT INTO t VALUES (1); {definition}"
    )
    run_epochs(cluster, "INSERT INTO t VALUES (2)")
    sink.check_pairs([(None, {"id": 2})])


@pytest.mark.parametrize("renames", [["id TO other"], ["id TO other", "amount TO id", "other TO amount"]])
def test_sink_that_outlives_its_drop_keeps_its_columns(
    cluster: LocalCluster, kafka: KafkaBroker, reader: TopicReader, renames: list[str]
) -> None:
    create_view(cluster)
    sink = create_sink(cluster, kafka, reader, "key = 'id'")
    statements = [
        f"DROP SINK {sink.name}",
        *(f"ALTER MATERIALIZED VIEW v RENAME COLUMN {rename}" for rename in renames),
        format_definition(create_name(), kafka, "envelope = 'append', snapshot = false"),
        "INSERT INTO t VALUES (2, 20); BEGIN; INSERT INTO t VALUES (2, 20); COMMIT",
    ]
    assert str(cluster.try_sql("; ".join(statements))).startswith(("ERROR 25001", "ERROR 0A000"))
    run_epochs(cluster, "INSERT INTO t VALUES (1, 10)")
    sink.check_pairs([create_upsert(1, 10)])


@pytest.mark.parametrize(
    ("key_type", "first", "second"),
    [
        ("numeric", "1.5", "1.50"),
        ("float8", "0", "-0"),
        ("interval", "1 day", "24 hours"),
        ("jsonb", "[1]", "[1.0]"),
        ("numeric[]", "{1}", "{1.0}"),
    ],
)
def test_equal_values_are_one_key(
    cluster: LocalCluster, kafka: KafkaBroker, reader: TopicReader, key_type: str, first: str, second: str
) -> None:
    cluster.run_sql(f"CREATE TABLE t (id int PRIMARY KEY, k {key_type}); CREATE MATERIALIZED VIEW v AS TABLE t")
    sink = create_sink(cluster, kafka, reader, "key = 'k'")
    run_epochs(cluster, f"INSERT INTO t VALUES (1, '{first}')", f"INSERT INTO t VALUES (2, '{second}')")
    assert "the key is not unique" in sink.wait_for_stop()
    run_epochs(cluster, "DELETE FROM t WHERE id = 2", f"ALTER SINK {sink.name} RESUME")
    assert [record.parse_value()["id"] for record in sink.read_records(bool)] == [1]


def test_stopped_sink_hides_no_records_of_another(
    cluster: LocalCluster, kafka: KafkaBroker, reader: TopicReader
) -> None:
    create_view(cluster, "SELECT id, repeat('x', amount) AS note FROM t")
    cluster.run_sql("CREATE MATERIALIZED VIEW w AS SELECT id FROM t WHERE id = 0")
    healthy, stopped = Sink(cluster, create_name(), reader), Sink(cluster, create_name(), reader)
    kafka.run_command("create", healthy.name, 1, "max.message.bytes=1048588")
    for sink, view in ((healthy, "w"), (stopped, "v")):
        options = kafka.format_options(healthy.name)
        cluster.run_sql(f"CREATE SINK {sink.name} FROM {view} WITH ({options}, envelope = 'append')")
        sink.wait_for_delivery()
    run_epochs(cluster, "INSERT INTO t SELECT id, 2000000 * (id = 100)::int FROM generate_series(1, 200) AS id")
    stopped.wait_for_stop()
    run_epochs(cluster, "INSERT INTO t VALUES (0, 1)")
    healthy.check_pairs([(None, {"id": 0})])
