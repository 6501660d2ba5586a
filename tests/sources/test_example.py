"""Runs the example of docs/postgres-source.md, from a PostgreSQL table through a view to a Kafka topic."""

import contextlib
import re
from pathlib import Path

from clients_support import KafkaBroker
from sinks.topics import Sink, TopicReader, create_name
from sources.database import SOURCE_ADDRESS, Replication


def test_example(replication: Replication, kafka: KafkaBroker) -> None:
    manual = Path("docs/postgres-source.md").read_text()
    in_postgres, in_termflow = re.findall(r"```sql\n(.*?)```", manual, re.DOTALL)[:2]
    (update,) = re.findall(r"`(UPDATE shipments .*?)`", manual)
    server, name = replication.server, create_name()
    server.run_sql(in_postgres)
    replication.run_sql(
        in_termflow.replace("localhost:5432/erp", f"{SOURCE_ADDRESS}:{server.port}/termflow")
        .replace("localhost:9092", kafka.address)
        .replace("alerts", name)
    )
    with contextlib.closing(TopicReader(kafka)) as reader:
        sink = Sink(replication.cluster, name, reader)
        sink.check_pairs([({"id": 1}, {"id": 1, "customer": "Acme"})])
        server.run_sql(update)
        replication.wait_for_rows("SELECT id FROM late", [(2,)])
        _, *changes = sink.read_records(lambda records: len(records) >= 3)
    assert {record.parse_key()["id"]: record.parse_value() for record in changes} == {
        1: None,
        2: {"id": 2, "customer": "Globex"},
    }
    assert len({record.epoch for record in changes}) == 1
