"""Subscribers over SQL and over server-sent events, which apply whole epochs to a multiset of rows."""

import base64
import http.client
import json
import re
import urllib.parse
import urllib.request
from collections import Counter
from typing import Any

import psycopg

from support.servers import LocalCluster

HTTP_PORT_OFFSET = 5
TIMEOUT_SECONDS = 120

Row = tuple[str | None, ...]
Change = tuple[int, Row]


class CopySubscriber:
    """Runs COPY (SUBSCRIBE target) on connection, which it closes."""

    def __init__(self, connection: psycopg.Connection, target: str) -> None:
        self.connection = connection
        self.rows: Counter[Row] = Counter()
        self.epoch = 0
        try:
            connection.execute(f"SET statement_timeout = '{2 * TIMEOUT_SECONDS}s'")
            result = connection.pgconn.exec_(f"COPY (SUBSCRIBE {target}) TO STDOUT".encode())
            if result.status != psycopg.pq.ExecStatus.COPY_OUT:
                raise psycopg.errors.error_from_result(result)
        except psycopg.Error:
            connection.close()
            raise

    def read_epoch(self) -> list[Change]:
        """Returns the changes of the next epoch, after it has checked that they are net changes in order."""
        changes: list[Change] = []
        row_epochs = set()
        while True:
            size, line = self.connection.pgconn.get_copy_data(0)
            if size < 0:
                result = self.connection.pgconn.get_result()
                assert result is not None
                raise psycopg.errors.error_from_result(result)
            epoch, weight, *fields = bytes(line).decode().removesuffix("\n").split("\t")
            row_epochs.add(epoch)
            if weight == "0":
                break
            changes.append((int(weight), tuple(None if field == "\\N" else field for field in fields)))
        assert row_epochs == {epoch}
        if self.epoch:
            assert int(epoch) == self.epoch + 1
            assert len({row for _, row in changes}) == len(changes)
        assert [weight > 0 for weight, _ in changes] == sorted(weight > 0 for weight, _ in changes)
        self.epoch = int(epoch)
        for count, row in changes:
            self.rows[row] += count
        return changes

    def read_until(self, epoch: int) -> list[Change]:
        changes = []
        while self.epoch < epoch:
            changes += self.read_epoch()
        return changes

    def close(self) -> None:
        self.connection.close()


class EventSubscriber:
    """Sends GET /api/subscribe with parameters."""

    def __init__(
        self, connection: http.client.HTTPConnection, headers: dict[str, str] | None = None, **parameters: object
    ) -> None:
        self.connection = connection
        connection.request("GET", "/api/subscribe?" + urllib.parse.urlencode(parameters), headers=headers or {})
        self.response = connection.getresponse()

    def read_event(self) -> dict[str, Any]:
        """Returns the fields of the next complete event, with its data decoded; none at the end of the stream."""
        fields: dict[str, Any] = {}
        while (line := self.response.readline()) != b"\n":
            if not line:
                return {}
            name, _, value = line.decode().removesuffix("\n").partition(": ")
            if name in ("id", "event", "data"):
                assert name not in fields
                fields[name] = json.loads(value) if name == "data" else value
        return fields

    def read_changes(self, last_epoch: int) -> list[dict[str, Any]]:
        changes = []
        while True:
            event = self.read_event()
            changes += event["data"]["changes"]
            if int(event["id"]) >= last_epoch:
                return changes

    def read_failure(self) -> tuple[str, list[dict[str, Any]]]:
        """Returns the SQLSTATE that ends the stream, and the changes before it."""
        changes = []
        while (event := self.read_event()).get("event") != "failure":
            changes += event["data"]["changes"]
        assert self.read_event() == {}
        return event["data"]["sqlstate"], changes

    def read_refusal(self) -> tuple[int, str]:
        return self.response.status, json.load(self.response)["sqlstate"]

    def close(self) -> None:
        self.response.close()
        self.connection.close()


def get_http_port(cluster: LocalCluster, frontend_index: int = 0) -> int:
    return int(cluster.port) + HTTP_PORT_OFFSET + frontend_index


def connect_http(cluster: LocalCluster, frontend_index: int = 0) -> http.client.HTTPConnection:
    return http.client.HTTPConnection("127.0.0.1", get_http_port(cluster, frontend_index), timeout=TIMEOUT_SECONDS)


def create_authorization(role: str, password: str = "") -> dict[str, str]:
    return {"Authorization": "Basic " + base64.b64encode(f"{role}:{password}".encode()).decode()}


def flush_view(connection: psycopg.Connection, view_name: str = "v") -> int:
    """Returns an epoch that contains all acknowledged writes."""
    connection.execute("FLUSH")
    return int(connection.execute("SELECT epoch FROM termflow.get_epoch(%s)", [view_name]).fetchall()[0][0])


def read_rows(connection: psycopg.Connection, query: str) -> Counter[Row]:
    """Returns the result of query in the text format of COPY."""
    with connection.cursor().copy(f"COPY ({query}) TO STDOUT") as copy:
        return Counter(tuple(row) for row in copy.rows())


def read_metric(cluster: LocalCluster, sample: str, frontend_index: int = 0) -> float:
    """Returns the value of the sample termflow_{sample}, which includes its labels; 0 if it is absent."""
    url = f"http://127.0.0.1:{get_http_port(cluster, frontend_index)}/metrics"
    with urllib.request.urlopen(url, timeout=TIMEOUT_SECONDS) as response:
        match = re.search(f"^termflow_{re.escape(sample)} (.*)$", response.read().decode(), re.MULTILINE)
    return float(match[1]) if match else 0
