"""Runs the models of docs/dbt.md against PostgreSQL and Kafka."""

import contextlib
import re
from pathlib import Path

from clients_support import KafkaBroker
from dbt_adapter.conftest import Project
from sinks.topics import Sink, TopicReader, create_name
from sources.conftest import replication, server  # noqa: F401
from sources.database import SOURCE_ADDRESS, Replication


def test_example(project: Project, replication: Replication, kafka: KafkaBroker) -> None:  # noqa: F811
    replication.server.run_sql(re.findall(r"(?s)```sql\n(.*?)```", Path("docs/postgres-source.md").read_text())[0])
    model_name = create_name()
    sink_name = f"freight_{model_name}"
    for name, text in re.findall(r"(?s)`(models/\w+\.sql)`:\n\n```sql\n(.*?)```", Path("docs/dbt.md").read_text()):
        text = text.replace("localhost:5432/erp", f"{SOURCE_ADDRESS}:{replication.server.port}/termflow")
        text = text.replace("localhost:9092", kafka.address).replace("alerts", sink_name)
        project.write_file(name.replace("alerts", model_name), text)
    assert "PASS=4 " in project.run_dbt("run")
    with contextlib.closing(TopicReader(kafka)) as reader:
        sink = Sink(replication.cluster, sink_name, reader)
        first_pair = ({"id": 1}, {"id": 1, "customer": "Acme"})
        sink.check_pairs([first_pair])
        assert project.run_dbt("run", "--full-refresh").count("[KEEP") == 3
        replication.server.run_sql("UPDATE shipments SET delay_minutes = 50 WHERE id = 2")
        replication.wait_for_rows("SELECT count(*) FROM freight.late", [(2,)])
        sink.check_pairs([first_pair, ({"id": 2}, {"id": 2, "customer": "Globex"})])
