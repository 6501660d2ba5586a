"""Helpers for the tests of Kafka tables. Each table is named t unless a test needs several."""

import json
import subprocess
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import psycopg
import pytest

from clients_support import KafkaBroker
from harness import wait_until
from support.servers import LocalCluster

TIMEOUT_SECONDS = 90


def format_ids(ids: Iterable[Any]) -> list[str]:
    return [json.dumps({"id": record_id}) for record_id in ids]


def create_table(
    cluster: LocalCluster,
    broker: KafkaBroker,
    topic: str,
    columns: str = "id int",
    options: str = "",
    name: str = "t",
    record_format: str = "json",
) -> None:
    all_options = ", ".join(filter(None, [broker.format_options(topic, record_format), options]))
    cluster.run_sql(f"CREATE TABLE {name} ({columns}) WITH ({all_options})")


def wait_for_rows(cluster: LocalCluster, query: str, expected: list[tuple[Any, ...]]) -> None:
    wait_until(lambda: cluster.run_sql(query) == expected, TIMEOUT_SECONDS, 0.1)
    assert cluster.run_sql(query) == expected, cluster.run_sql("TABLE termflow.kafka_readers")


def wait_for_ids(cluster: LocalCluster, ids: Iterable[int], name: str = "t") -> None:
    wait_for_rows(cluster, f"SELECT id FROM {name} ORDER BY id", [(record_id,) for record_id in ids])


def wait_until_running(cluster: LocalCluster) -> None:
    wait_for_rows(cluster, "SELECT DISTINCT state, last_error FROM termflow.kafka_readers", [("RUNNING", None)])


def list_errors(cluster: LocalCluster) -> list[tuple[Any, ...]]:
    query = "SELECT kind, first_offset, end_offset FROM termflow.kafka_errors ORDER BY detected_at"
    return list(cluster.run_sql(query))


def get_error(cluster: LocalCluster, statement: str) -> psycopg.Error:
    with pytest.raises(psycopg.Error) as failure:
        cluster.run_sql(statement)
    return failure.value


def run_backup_command(cluster: LocalCluster, command: str, path: Path) -> None:
    subprocess.run(["bin/termflow", command, "--frontend", f"127.0.0.1:{cluster.port}", path], check=True)
