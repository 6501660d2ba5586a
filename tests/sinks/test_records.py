"""The records of each envelope and format."""

import http.server
import json
import threading
from collections.abc import Iterator
from decimal import Decimal
from typing import Any

import pytest

from clients_support import KafkaBroker
from harness import wait_until
from sinks.topics import (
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

CHANGES = ("INSERT INTO t VALUES (2, 20)", "UPDATE t SET amount = 11 WHERE id = 1", "DELETE FROM t WHERE id = 2")
COLUMNS = """id int PRIMARY KEY, flag bool, small smallint, big bigint, single real, wide float8, price numeric(10, 2),
    huge numeric(30, 4), free numeric, label text, code char(3), day date, clock time, local timestamp,
    instant timestamptz, span interval, token uuid, data bytea, document jsonb, numbers int[], labels text[]"""
NAMES = ", ".join(column.split()[0] for column in COLUMNS.replace(", 2)", ")").replace(", 4)", ")").split(","))
ROWS = r"""(1, true, -3, 9007199254740993, 1.5, 1e300, -12.50, 12345678901234567890.1234, 0.000100,
    E'quote " slash \\ tab \t bell \007 é 🚚', 'a', '2026-02-28', '12:30:01.5', '1969-12-31 23:59:59.000001',
    '2026-01-01 12:00:00+02', '1 month 2 days', '00112233-4455-6677-8899-aabbccddeeff', '\x00ff',
    '{"a": [1, null]}', '{1,NULL}', '{"x y","\""}')"""
SPECIAL_ROW = "INSERT INTO t (id, single, wide, day, instant) VALUES (3, 'NaN', '-Infinity', 'infinity', '-infinity')"


def test_envelopes(cluster: LocalCluster, kafka: KafkaBroker, reader: TopicReader) -> None:
    create_view(cluster)
    run_epochs(cluster, "INSERT INTO t VALUES (1, 10)")
    upsert = create_sink(cluster, kafka, reader, "envelope = 'upsert', key = 'id'")
    debezium = create_sink(cluster, kafka, reader, "envelope = 'debezium', key = 'id'")
    append = create_sink(cluster, kafka, reader, "envelope = 'append'")
    later = create_sink(cluster, kafka, reader, "key = 'id', snapshot = false")
    run_epochs(cluster, *CHANGES)
    changes = [create_upsert(2, 20), create_upsert(1, 11), create_upsert(2, None)]
    upsert.check_pairs([create_upsert(1, 10), *changes])
    later.check_pairs(changes)
    first, second, third = ({"id": row_id, "amount": amount} for row_id, amount in ((1, 10), (2, 20), (1, 11)))
    append.check_pairs([(None, first), (None, second), (None, third)])
    events = [record.parse_value() for record in debezium.read_records(lambda records: len(records) >= 4)]
    assert [(event["op"], event["before"], event["after"]) for event in events] == [
        ("r", None, first),
        ("c", None, second),
        ("u", first, third),
        ("d", second, None),
    ]


def test_append_repeats_equal_rows(cluster: LocalCluster, kafka: KafkaBroker, reader: TopicReader) -> None:
    create_view(cluster, "SELECT amount FROM t")
    run_epochs(cluster, "INSERT INTO t VALUES (1, 5), (2, 5)")
    sink = create_sink(cluster, kafka, reader, "envelope = 'append', key = 'amount'")
    run_epochs(cluster, "INSERT INTO t VALUES (3, 5), (4, 5), (5, 5)", "DELETE FROM t")
    sink.check_pairs([({"amount": 5}, {"amount": 5})] * 5)


def test_swapped_keys_are_updates(cluster: LocalCluster, kafka: KafkaBroker, reader: TopicReader) -> None:
    create_view(cluster)
    run_epochs(cluster, "INSERT INTO t SELECT id, id FROM generate_series(1, 10000) id")
    sink = create_sink(cluster, kafka, reader, "key = 'id', snapshot = false, partitions = 3")
    run_epochs(cluster, "UPDATE t SET id = id + 1")
    records = sink.read_records(lambda records: len(records) >= 10001)
    pairs = sorted(((record.parse_key(), record.parse_value()) for record in records), key=lambda pair: pair[0]["id"])
    assert pairs == [create_upsert(1, None), *(create_upsert(row_id, row_id - 1) for row_id in range(2, 10002))]
    assert {record.partition for record in records} == {0, 1, 2}


def test_null_and_json_null_are_different_keys(cluster: LocalCluster, kafka: KafkaBroker, reader: TopicReader) -> None:
    cluster.run_sql("CREATE TABLE t (k jsonb); CREATE MATERIALIZED VIEW v AS SELECT k, count(*) FROM t GROUP BY k")
    sink = create_sink(cluster, kafka, reader, "key = 'k'")
    run_epochs(cluster, "INSERT INTO t VALUES ('null')", "INSERT INTO t VALUES (NULL)")
    sink.check_pairs([({"k": None}, {"k": None, "count": 1}), ({}, {"k": None, "count": 1})])


def create_rows_of_all_types(cluster: LocalCluster) -> None:
    cluster.run_sql(f"CREATE TABLE t ({COLUMNS}); CREATE MATERIALIZED VIEW v AS TABLE t")
    run_epochs(cluster, f"INSERT INTO t VALUES {ROWS}", "INSERT INTO t (id) VALUES (2)")


def test_json_equals_to_json_of_postgres(
    cluster: LocalCluster, kafka: KafkaBroker, reader: TopicReader, postgres: Any
) -> None:
    create_rows_of_all_types(cluster)
    run_epochs(cluster, SPECIAL_ROW)
    postgres.execute(f"CREATE TABLE t ({COLUMNS}); INSERT INTO t VALUES {ROWS}; INSERT INTO t (id) VALUES (2)")
    postgres.execute(SPECIAL_ROW)
    records = create_sink(cluster, kafka, reader, "key = 'id'").read_records(lambda records: len(records) >= 3)
    rows = [json.loads(record.value or "", parse_float=Decimal) for record in records]
    expected = postgres.execute("SELECT to_json(t)::text FROM t ORDER BY id").fetchall()
    assert sorted(rows, key=lambda row: row["id"]) == [json.loads(text, parse_float=Decimal) for (text,) in expected]


@pytest.fixture
def registry_url() -> Iterator[str]:
    """A schema registry with the two requests that sinks and tables use."""
    schemas: list[str] = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            schemas.append(json.loads(self.rfile.read(int(self.headers["Content-Length"])))["schema"])
            self.send_json({"id": schemas.index(schemas[-1]) + 1})

        def do_GET(self) -> None:
            self.send_json({"schema": schemas[int(self.path.partition("?")[0].rsplit("/", 1)[1]) - 1]})

        def send_json(self, document: Any) -> None:
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps(document).encode())

    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


@pytest.mark.parametrize("envelope", ["upsert", "debezium"])
def test_avro_table_equals_the_view(
    cluster: LocalCluster, kafka: KafkaBroker, reader: TopicReader, registry_url: str, envelope: str
) -> None:
    create_rows_of_all_types(cluster)
    sink = Sink(cluster, create_name(), reader)
    options = f"envelope = '{envelope}', schema_registry_url = '{registry_url}'"
    cluster.run_sql(format_definition(sink.name, kafka, f"{options}, key = 'id'", record_format="avro"))
    run_epochs(cluster, "INSERT INTO t (id) VALUES (4)", "UPDATE t SET small = 9", "DELETE FROM t WHERE id = 4")
    sink.wait_for_delivery()
    columns = COLUMNS.replace("jsonb", "text")
    cluster.run_sql(f"CREATE TABLE copied ({columns}) WITH ({kafka.format_options(sink.name, 'avro')}, {options})")
    expected = cluster.run_sql(f"SELECT {NAMES.replace('document', 'document::text')} FROM v ORDER BY id")
    wait_until(lambda: cluster.run_sql("TABLE copied ORDER BY id") == expected, 30)
    assert cluster.run_sql("TABLE copied ORDER BY id") == expected, cluster.run_sql("TABLE termflow.kafka_readers")


@pytest.mark.parametrize("key", ["{}", "ARRAY[{}]"])
def test_all_nans_are_one_key(cluster: LocalCluster, kafka: KafkaBroker, reader: TopicReader, key: str) -> None:
    value = key.format("CASE WHEN id = 1 THEN 'NaN' ELSE 'Infinity'::float8 * amount END")
    create_view(cluster, f"SELECT id, {value} AS f FROM t")
    sink = create_sink(cluster, kafka, reader, "key = 'f'")
    run_epochs(cluster, "INSERT INTO t VALUES (1, 0), (2, 0)")
    assert "the key is not unique" in sink.wait_for_stop()


def test_sink_without_snapshot_omits_every_earlier_write(
    cluster: LocalCluster, kafka: KafkaBroker, reader: TopicReader
) -> None:
    create_view(cluster)
    sink = Sink(cluster, create_name(), reader)
    with cluster.connect() as connection:
        connection.execute("INSERT INTO t SELECT generate_series(10, 100000), 1")
        connection.execute(format_definition(sink.name, kafka, "key = 'id', snapshot = false").encode())
    cluster.run_sql("INSERT INTO t VALUES (2, 2)")
    sink.check_pairs([create_upsert(2, 2)])


def test_different_geometries_have_different_keys(
    cluster: LocalCluster, kafka: KafkaBroker, reader: TopicReader
) -> None:
    longitudes = [0.1 + 0.2, 0.3, 0.0, -0.0, 1.2345678901234567e-9, 1.2345678901234569e-9]
    cluster.run_sql("CREATE TABLE t (id int, x float8)")
    cluster.run_sql("CREATE MATERIALIZED VIEW v AS SELECT id, ST_Point(x, 1) AS site FROM t")
    sink = create_sink(cluster, kafka, reader, "key = 'site'")
    run_epochs(cluster, "INSERT INTO t VALUES " + ", ".join(f"({index}, '{x}')" for index, x in enumerate(longitudes)))
    records = sink.read_records(lambda records: len(records) >= len(longitudes))
    assert len({record.key for record in records}) == len(longitudes)
    for record in records:
        assert record.parse_key()["site"]["coordinates"] == [longitudes[record.parse_value()["id"]], 1]
