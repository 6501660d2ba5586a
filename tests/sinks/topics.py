"""Helpers for the tests of sinks."""

import contextlib
import json
import subprocess
import uuid
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import psycopg

from clients_support import KafkaBroker
from harness import wait_until

TIMEOUT_SECONDS = 120


@dataclass(frozen=True)
class Record:
    partition: int
    offset: int
    epoch: int
    key: bytes | None
    value: bytes | None

    def parse_key(self) -> Any:
        return None if self.key is None else json.loads(self.key)

    def parse_value(self) -> Any:
        return None if self.value is None else json.loads(self.value)


class TopicReader:
    """Reads whole topics with a read_committed consumer."""

    def __init__(self, broker: KafkaBroker) -> None:
        self.process = subprocess.Popen(
            [*broker.java_command, Path(__file__).with_name("TopicReader.java"), broker.address],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
        )

    def close(self) -> None:
        self.process.kill()
        self.process.wait()

    def read_records(self, topic: str) -> list[Record]:
        assert self.process.stdin
        assert self.process.stdout
        print(topic, file=self.process.stdin, flush=True)
        records = []
        while (line := self.process.stdout.readline()) != "end\n":
            partition, offset, epoch, *fields = line.split()
            key, value = (None if text == "-" else bytes.fromhex(text) for text in fields)
            records.append(Record(int(partition), int(offset), int(epoch), key, value))
        return records

    def read_pairs(self, topic: str) -> list[tuple[Any, Any]]:
        return [(record.parse_key(), record.parse_value()) for record in self.read_records(topic)]


@dataclass
class SinkStatus:
    """A sink's row of termflow.sinks."""

    cluster: Any
    name: str
    frontend_index: int = field(default=0, kw_only=True)

    def run_sql(self, statement: str) -> Any:
        return self.cluster.run_sql(statement, TIMEOUT_SECONDS, self.frontend_index)

    def get_status(self, columns: str) -> tuple[Any, ...]:
        return tuple(self.run_sql(f"SELECT {columns} FROM termflow.sinks WHERE sink_name = '{self.name}'")[0])

    def wait_for_status(self, condition: str) -> None:
        is_reached = wait_until(lambda: self.get_status(condition)[0], TIMEOUT_SECONDS, 0.05)
        assert is_reached, f"expected {condition}, but the status is {self.get_status('*')}"

    def wait_for_stop(self) -> str:
        self.wait_for_status("state = 'STOPPED'")
        return str(self.get_status("last_error")[0])

    def wait_for_delivery(self) -> None:
        """Waits until consumers can read all acknowledged writes."""
        self.run_sql("FLUSH")
        (view_name,) = self.get_status("view_name")
        epoch = self.run_sql(f"SELECT epoch FROM termflow.get_epoch('{view_name}')")[0][0]
        self.wait_for_status(f"state = 'RUNNING' AND delivered_epoch >= {epoch}")


@dataclass
class Sink(SinkStatus):
    """A sink whose topic has its name."""

    reader: TopicReader

    def read_records(self, is_complete: Callable[[list[Record]], bool]) -> list[Record]:
        """The brokers write a transaction's markers after they have acknowledged its commit."""
        self.wait_for_delivery()
        wait_until(lambda: is_complete(self.reader.read_records(self.name)), 10)
        return self.reader.read_records(self.name)

    def check_pairs(self, expected: list[tuple[Any, Any]]) -> None:
        records = self.read_records(lambda records: len(records) >= len(expected))
        assert [(record.parse_key(), record.parse_value()) for record in records] == expected


def create_name() -> str:
    return f"sink_{uuid.uuid4().hex}"


def format_definition(
    name: str, broker: KafkaBroker, options: str, view: str = "v", record_format: str = "json"
) -> str:
    return f"CREATE SINK {name} FROM {view} WITH ({broker.format_options(name, record_format)}, {options})"


def create_sink(cluster: Any, broker: KafkaBroker, reader: TopicReader, options: str, view: str = "v") -> Sink:
    sink = Sink(cluster, create_name(), reader)
    sink.run_sql(format_definition(sink.name, broker, options, view))
    return sink


def create_view(cluster: Any, query: str = "SELECT id, amount FROM t") -> None:
    cluster.run_sql("CREATE TABLE t (id int PRIMARY KEY, amount int)")
    cluster.run_sql(f"CREATE MATERIALIZED VIEW v AS {query}")


def run_epochs(cluster: Any, *statements: str) -> None:
    """Puts each of statements into an epoch of its own."""
    for statement in statements:
        cluster.run_sql(statement)
        cluster.run_sql("FLUSH")


def create_upsert(row_id: int, amount: int | None) -> tuple[Any, Any]:
    return {"id": row_id}, None if amount is None else {"id": row_id, "amount": amount}


def read_subscription(cluster: Any, from_epoch: int, last_epoch: int) -> list[tuple[Any, ...]]:
    """Returns the rows (epoch, weight, ...) of view v, whose columns are integers, up to the end of last_epoch."""
    rows: list[tuple[Any, ...]] = []
    with contextlib.closing(cluster.connect()) as connection:
        connection.execute(f"SET statement_timeout = '{TIMEOUT_SECONDS}s'")
        result = connection.pgconn.exec_(f"COPY (SUBSCRIBE v FROM EPOCH {from_epoch}) TO STDOUT".encode())
        while result.status == psycopg.pq.ExecStatus.COPY_OUT:
            size, line = connection.pgconn.get_copy_data(0)
            if size < 0:
                result = connection.pgconn.get_result()
                break
            rows.append(tuple(None if text == b"\\N" else int(text) for text in bytes(line).split()))
            if rows[-1][0] >= last_epoch and rows[-1][1] == 0:
                return rows
        raise psycopg.errors.error_from_result(result)
