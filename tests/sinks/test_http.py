"""Sinks to an HTTP server."""

import contextlib
import random
import shutil
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

import psycopg
import pytest

from harness import wait_until
from sinks.http_receiver import HttpReceiver
from sinks.topics import TIMEOUT_SECONDS, SinkStatus, create_name, create_view, run_epochs
from support.servers import LocalCluster


@pytest.fixture
def receiver() -> Iterator[HttpReceiver]:
    with contextlib.closing(HttpReceiver()) as server:
        yield server


def create_sink(cluster: LocalCluster, options: str) -> SinkStatus:
    sink = SinkStatus(cluster, create_name())
    sink.run_sql(f"CREATE SINK {sink.name} FROM v WITH (connector = 'http', {options})")
    return sink


def test_each_epoch_with_changes_is_one_request(cluster: LocalCluster, receiver: HttpReceiver) -> None:
    create_view(cluster, 'SELECT amount, \'"}\\\' || chr(10) || \'é\' AS "a""b" FROM t')
    sink = create_sink(cluster, f"url = '{receiver.url}/hook?tenant=1'")
    sink.wait_for_delivery()
    run_epochs(cluster, "INSERT INTO t VALUES (1, 5), (2, 5)", "UPDATE t SET amount = NULL WHERE id = 1")
    sink.wait_for_delivery()
    text = '"}\\\né'
    assert receiver.list_epochs() == [[], [(2, 5, text)], [(-1, 5, text), (1, None, text)]]
    _, request, _ = receiver.list_accepted()
    assert request.parse_body()["changes"] == [{"weight": 2, "row": {"amount": 5, 'a"b': text}}]
    assert (request.path, request.headers["Content-Type"]) == ("/hook?tenant=1", "application/json")


def test_append_without_snapshot_sends_only_new_rows(cluster: LocalCluster, receiver: HttpReceiver) -> None:
    create_view(cluster)
    run_epochs(cluster, "INSERT INTO t VALUES (1, 1)")
    sink = create_sink(cluster, f"url = '{receiver.url}', envelope = 'append', snapshot = false")
    run_epochs(cluster, "UPDATE t SET amount = 2", "DELETE FROM t")
    sink.wait_for_delivery()
    assert receiver.list_epochs() == [[(1, 1, 2)]]


def test_large_epochs_pass_an_unreliable_server(cluster: LocalCluster, receiver: HttpReceiver) -> None:
    create_view(cluster)
    run_epochs(cluster, "INSERT INTO t SELECT n, 1 FROM generate_series(1, 30000) AS n")
    generator = random.Random(1)
    receiver.choose_status = lambda: generator.choice([200] * 12 + [0, 429, 503])
    sink = create_sink(cluster, f"url = '{receiver.url}', max_request_bytes = 30000")
    sink.wait_for_delivery()
    run_epochs(cluster, "UPDATE t SET amount = 2")
    sink.wait_for_delivery()
    snapshot, update = receiver.list_epochs()
    row_ids = range(1, 30001)
    assert sorted(snapshot) == [(1, row_id, 1) for row_id in row_ids]
    assert sorted(update) == [(weight, row_id, amount) for weight, amount in ((-1, 1), (1, 2)) for row_id in row_ids]
    assert 29000 < max(len(request.body) for request in receiver.requests) <= 30000


def test_outage_recovers_and_refusal_stops(cluster: LocalCluster, receiver: HttpReceiver) -> None:
    create_view(cluster)
    receiver.choose_status = lambda: 503
    sink = create_sink(cluster, f"url = '{receiver.url}/hook', snapshot = false")
    run_epochs(cluster, "INSERT INTO t VALUES (1, 1)", "DELETE FROM t")
    sink.wait_for_status("state = 'FAILING' AND last_error LIKE '%status 503%'")
    receiver.choose_status = lambda: 307
    assert "follows no redirect" in sink.wait_for_stop()
    receiver.choose_status = lambda: 200
    sink.run_sql(f"ALTER SINK {sink.name} RESUME")
    sink.wait_for_delivery()
    assert receiver.list_epochs() == [[(1, 1, 1)], [(-1, 1, 1)]]
    assert {request.path for request in receiver.requests} == {"/hook"}


@pytest.mark.parametrize(
    "options",
    [
        "url = 'http://user:hunter2@127.0.0.1/'",
        "url = 'file:///hunter2'",
        "url = 'http://127.0.0.1/ hunter2'",
        "url = 'http://127.0.0.1:99999/'",
        "url = 'http://127.0.0.1/', connection = 'c'",
        "url = 'http://127.0.0.1/', key = 'id'",
        "url = 'http://127.0.0.1/', token = 'hunter2'",
        "url = 'http://127.0.0.1/', max_request_bytes = 5",
        "connection = '../hunter2'",
        "envelope = 'append'",
    ],
)
def test_invalid_options_are_refused(cluster: LocalCluster, options: str) -> None:
    create_view(cluster)
    with pytest.raises(psycopg.errors.InvalidParameterValue) as failure:
        create_sink(cluster, options)
    assert "hunter2" not in str(failure.value.diag.message_primary)


def test_connection_file_has_the_secrets(
    start_cluster: Callable[..., LocalCluster], receiver: HttpReceiver, tmp_path: Path
) -> None:
    cluster = start_cluster(workers=1, environment={"TERMFLOW_HTTP_DIRECTORY": str(tmp_path)})
    create_view(cluster)
    file = tmp_path / "hook.properties"
    file.write_text(f"url={receiver.url}/hunter2\nAuthorization=hunter2\n")
    with pytest.raises(psycopg.errors.ConfigFileError, match=r"header\.NAME"):
        create_sink(cluster, "connection = 'hook'")
    file.write_text(f"url={receiver.url}/hunter2\r\nheader.Authorization=Bearer hunter2\r\n")
    receiver.choose_status = lambda: 401
    sink = create_sink(cluster, "connection = 'hook'")
    assert "401" in sink.wait_for_stop()
    assert "hunter2" not in str(sink.get_status("*"))
    file.write_text(f"url={receiver.url}/hunter2\nheader.Authorization=Bearer rotated\n")
    receiver.choose_status = lambda: 200
    sink.run_sql(f"ALTER SINK {sink.name} RESUME")
    sink.wait_for_delivery()
    assert [request.headers["Authorization"] for request in receiver.list_accepted()] == ["Bearer rotated"]
    assert not any("hunter2" in path.read_text() for path in Path(cluster.directory, "logs").iterdir())


@pytest.mark.parametrize("coordinator_count", [1, 3])
def test_start_from_a_copy_stops_the_sink(
    start_cluster: Callable[..., LocalCluster], receiver: HttpReceiver, tmp_path: Path, coordinator_count: int
) -> None:
    cluster = start_cluster(workers=1, coordinators=coordinator_count)
    create_view(cluster)
    sink = create_sink(cluster, f"url = '{receiver.url}'")
    nodes = Path(cluster.directory, "nodes")

    def insert_row(row_id: int) -> None:
        run_epochs(cluster, f"INSERT INTO t VALUES ({row_id}, 0)")
        sink.wait_for_delivery()
        cluster.run_command("stop")

    def start_from_copy(directory: Path) -> None:
        shutil.rmtree(nodes)
        subprocess.run(["cp", "-a", directory, nodes], check=True)
        cluster.restart()
        run_epochs(cluster, "INSERT INTO t VALUES (0, 0)")
        assert "from a copy" in sink.wait_for_stop()

    insert_row(1)
    subprocess.run(["cp", "-a", nodes, tmp_path / "first"], check=True)
    start_from_copy(tmp_path / "first")
    sink.run_sql(f"ALTER SINK {sink.name} RESUME")
    # An ordinary restart then needs no RESUME, whichever coordinator leads.
    assert wait_until(lambda: not list(nodes.glob("coordinator-*/raft-copied")), TIMEOUT_SECONDS)
    insert_row(2)
    cluster.restart()
    insert_row(3)
    start_from_copy(tmp_path / "first")
    assert receiver.list_epochs() == [[], *([(1, row_id, 0)] for row_id in (1, 0, 2, 3))]
