"""Server-sent events have the changes, logins and privileges of a subscription over SQL."""

import contextlib
import http.client
import json
import ssl
import subprocess
from collections.abc import Callable
from pathlib import Path

import psycopg

from subscriptions.clients import EventSubscriber, connect_http, create_authorization, flush_view, get_http_port
from support.servers import LocalCluster

RequestEvents = Callable[..., EventSubscriber]


def create_view(connection: psycopg.Connection) -> None:
    connection.execute("CREATE TABLE t (id int PRIMARY KEY, note text, details json)")
    connection.execute("INSERT INTO t VALUES (1, 'first', NULL), (9, 'other', NULL)")
    connection.execute("CREATE MATERIALIZED VIEW v AS SELECT id, note FROM t")


def test_events_have_the_epochs_and_resume(connection: psycopg.Connection, request_events: RequestEvents) -> None:
    create_view(connection)
    query = "SELECT note FROM v WHERE id < 5"
    subscriber = request_events(query=query)
    assert subscriber.response.getheader("Content-Type") == "text/event-stream"
    snapshot = subscriber.read_event()
    assert snapshot["data"] == {"changes": [{"weight": 1, "row": {"note": "first"}}]}
    text = 'ä\n\nid: 7\r\ndata: "</script>'
    connection.execute("UPDATE t SET note = %s", [text])
    epoch = flush_view(connection)
    expected = [{"weight": -1, "row": {"note": "first"}}, {"weight": 1, "row": {"note": text}}]
    assert subscriber.read_changes(epoch) == expected
    assert request_events(query=query, from_epoch=snapshot["id"]).read_changes(epoch) == expected
    resumed = request_events({"Last-Event-ID": snapshot["id"]}, query=query, from_epoch=epoch)
    events = [resumed.read_event() for _ in range(int(snapshot["id"]), epoch)]
    assert [int(event["id"]) for event in events] == list(range(int(snapshot["id"]) + 1, epoch + 1))
    assert [change for event in events for change in event["data"]["changes"]] == expected


def test_large_epoch_is_one_event_for_equal_subscribers(
    connection: psycopg.Connection, request_events: RequestEvents
) -> None:
    connection.execute("CREATE TABLE t (id int, details text)")
    connection.execute("CREATE MATERIALIZED VIEW v AS TABLE t")
    subscribers = [request_events(query="SELECT id, details::json FROM v") for _ in range(3)]
    assert [subscriber.read_event()["data"] for subscriber in subscribers] == [{"changes": []}] * 3
    connection.execute("INSERT INTO t SELECT generate_series(1, 10000), %s", ['{"a":\r\n\n[1]}'])
    epoch = flush_view(connection)
    for subscriber in [*subscribers, request_events(query="SELECT id, details::json FROM v")]:
        changes = sorted(subscriber.read_changes(epoch), key=lambda change: change["row"]["id"])
        assert changes == [{"weight": 1, "row": {"id": key, "details": {"a": [1]}}} for key in range(1, 10001)]


def test_bad_requests_are_refused(
    cluster: LocalCluster, connection: psycopg.Connection, request_events: RequestEvents
) -> None:
    create_view(connection)
    for query, refusal in {
        "": (400, "42601"),
        "DELETE FROM t": (400, "42601"),
        "TABLE v; DELETE FROM t": (400, "42601"),
        "TABLE v)) TO STDOUT; DELETE FROM t; COPY (SUBSCRIBE (TABLE v": (400, "42601"),
        "SELECT id, id FROM v": (400, "42701"),
        "SELECT id FROM v WHERE id = $1": (400, "42P02"),
        "SELECT count(*) FROM v": (400, "0A000"),
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity": (400, "42809"),
        "SELECT '\0' FROM v": (400, "22021"),
        "TABLE absent": (404, "42P01"),
    }.items():
        assert request_events(query=query).read_refusal() == refusal, query
    assert request_events(query=b"SELECT '\xff' FROM v").read_refusal() == (400, "22021")
    assert request_events(query="TABLE v", merge_epochs="often").read_refusal() == (400, "22023")
    assert request_events(query="TABLE v", epoch=1).read_refusal() == (400, "22023")
    for headers, refusal in (
        ({"Last-Event-ID": "1) TO"}, (400, "22023")),
        ({"Last-Event-ID": "5"}, (410, "55000")),
        ({"Authorization": "Basic !"}, (400, "22023")),
        ({"Origin": "http://localhost:1"}, (403, "42501")),
        ({"Origin": "null"}, (403, "42501")),
        ({"Host": "rebound.example"}, (403, "42501")),
        (create_authorization("absent"), (403, "28000")),
    ):
        subscriber = request_events(headers, query="TABLE v")
        assert subscriber.read_refusal() == refusal, headers
        assert subscriber.response.getheader("Access-Control-Allow-Origin") is None
    with contextlib.closing(connect_http(cluster)) as client:
        client.request("POST", "/api/subscribe?query=TABLE+v")
        assert client.getresponse().status == 405
    assert connection.execute("SELECT count(*) FROM t").fetchall() == [(2,)]


def test_failing_query_is_refused_after_a_reconnection(
    connection: psycopg.Connection, request_events: RequestEvents
) -> None:
    create_view(connection)
    query = "SELECT 1 / id AS ratio FROM v"
    subscriber = request_events(query=query)
    last_id = subscriber.read_event()["id"]
    connection.execute("INSERT INTO t VALUES (0, 'zero', NULL)")
    while (event := subscriber.read_event()).get("event") != "failure":
        last_id = event["id"]
    assert event["data"]["sqlstate"] == "22012"
    assert request_events({"Last-Event-ID": last_id}, query=query).read_refusal() == (400, "22012")
    assert request_events(query=query).read_refusal() == (400, "22012")


def test_first_failure_repeats_the_last_event_id(connection: psycopg.Connection, request_events: RequestEvents) -> None:
    create_view(connection)
    connection.execute("CREATE USER limited CONNECTION LIMIT 0")
    event = request_events({"Last-Event-ID": "42", **create_authorization("limited")}, query="TABLE v").read_event()
    assert (event["event"], event["data"]["sqlstate"], event.get("id")) == ("failure", "53300", "42")


def test_revocation_ends_the_stream(connection: psycopg.Connection, request_events: RequestEvents) -> None:
    create_view(connection)
    connection.execute("CREATE USER ann PASSWORD 'pass:word'")
    login = create_authorization("ann", "pass:word")
    assert request_events(create_authorization("ann", "other"), query="TABLE v").read_refusal() == (401, "28P01")
    assert request_events(login, query="TABLE v").read_refusal() == (403, "42501")
    other = request_events(query="SELECT id FROM v")
    assert len(other.read_event()["data"]["changes"]) == 2
    for key, revocation in enumerate(["REVOKE SELECT ON v FROM ann", "ALTER ROLE ann NOLOGIN"], start=2):
        connection.execute("GRANT SELECT ON v TO ann")
        flush_view(connection)
        subscriber = request_events(login, query="SELECT id FROM v")
        assert subscriber.read_event()["data"]["changes"]
        connection.execute(revocation)
        connection.execute("INSERT INTO t VALUES (%s, 'secret')", [key])
        assert subscriber.read_failure() == ("42501", [])
        assert other.read_changes(flush_view(connection)) == [{"weight": 1, "row": {"id": key}}]


def test_stream_is_a_session_of_its_role(connection: psycopg.Connection, request_events: RequestEvents) -> None:
    create_view(connection)
    connection.execute("CREATE USER ann CONNECTION LIMIT 1; GRANT SELECT ON v TO ann")
    subscriber = request_events(create_authorization("ann"), query="TABLE v", application_name="map")
    subscriber.read_event()
    assert request_events(create_authorization("ann"), query="TABLE v").read_failure() == ("53300", [])
    assert connection.execute(
        "SELECT application_name, state, query, backend_type, pg_terminate_backend(pid)"
        " FROM pg_stat_activity WHERE usename = 'ann'"
    ).fetchall() == [("map", "active", "TABLE v", "event stream", True)]
    assert subscriber.read_failure() == ("57P01", [])


def test_credentials_need_tls_and_a_password(start_cluster: Callable[..., LocalCluster], tmp_path: Path) -> None:
    credentials = tmp_path / "credentials"
    subprocess.run(["bin/termflow", "credentials", "create", credentials, "--sql-hosts", "127.0.0.1"], check=True)
    password = (credentials / "administrator.password").read_text().strip()
    certificate = str(credentials / "sql.crt")
    cluster = start_cluster(
        workers=1,
        arguments=("--credentials", credentials),
        environment={"PGPASSWORD": password, "TERMFLOW_HTTP_ALLOWED_ORIGINS": "https://App.example:443, http://b:81"},
    )
    context = ssl.create_default_context(cafile=certificate)

    def connect_https() -> http.client.HTTPSConnection:
        return http.client.HTTPSConnection("127.0.0.1", get_http_port(cluster), context=context, timeout=120)

    def connect_sql() -> psycopg.Connection:
        address = f"host=127.0.0.1 port={cluster.port} user=termflow sslmode=verify-full sslrootcert={certificate}"
        return psycopg.connect(address, password=password, autocommit=True)

    with connect_sql() as connection, contextlib.closing(connect_sql()) as idle_connection:
        create_view(connection)
        for headers in ({}, create_authorization("termflow"), create_authorization("absent", password)):
            with contextlib.closing(EventSubscriber(connect_https(), headers, query="TABLE v")) as refused:
                assert refused.read_refusal() == (401, "28P01")
                assert str(refused.response.getheader("WWW-Authenticate")).startswith("Basic")
        headers = create_authorization("termflow", password) | {"Origin": "https://app.example"}
        with contextlib.closing(EventSubscriber(connect_https(), headers, query="TABLE v")) as subscriber:
            assert subscriber.response.getheader("Access-Control-Allow-Origin") == "https://app.example"
            assert "first" in json.dumps(subscriber.read_event())
            connection.execute("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid <> pg_backend_pid()")
            assert subscriber.read_failure() == ("57P01", [])
        assert idle_connection.pgconn.exec_(b"SELECT 1").status == psycopg.pq.ExecStatus.FATAL_ERROR
