"""The drain of workers and frontends after SIGTERM."""

import shutil
import signal

import psycopg
import pytest

from harness import connect_to_port, wait_until
from kubernetes.nodes import SIGTERM_STATUS, TIMEOUT_SECONDS


def wait_for_rows(connection, query, expected_rows):
    assert wait_until(lambda: connection.execute(query).fetchall() == expected_rows, TIMEOUT_SECONDS), query


def wait_for_state(connection, node, expected_state):
    query = f"SELECT state FROM termflow.nodes WHERE node_id = '{node.node_id}' AND pid = {node.process.pid}"
    wait_for_rows(connection, query, [(expected_state,)])


def create_view(connection):
    connection.execute("CREATE TABLE numbers (number bigint)")
    connection.execute("CREATE MATERIALIZED VIEW total AS SELECT sum(number) AS total FROM numbers")
    connection.execute("INSERT INTO numbers VALUES (1), (2)")
    wait_for_rows(connection, "SELECT total FROM total", [(3,)])


def test_worker_hands_over_its_only_checkpoint_and_returns_undrained(nodes):
    nodes.start_cluster(worker_count=1)
    connection, first_worker = nodes["frontend-0"].connect(), nodes["worker-0"]
    create_view(connection)
    second_worker = nodes.start_node("worker-1")
    second_worker.wait_until_ready()
    first_worker.stop_process()
    assert "the drain finished" in first_worker.log_path.read_text()
    # Without the drain, the view would wait for the only holder of its checkpoint.
    shutil.rmtree(first_worker.options["data-dir"])
    connection.execute("INSERT INTO numbers VALUES (4)")
    wait_for_rows(connection, "SELECT total FROM total", [(7,)])

    first_worker.start_process()
    wait_for_state(connection, first_worker, "ALIVE")

    connection.execute("CALL termflow.drain('worker-1')")
    second_worker.stop_process()
    second_worker.start_process()
    wait_for_state(connection, second_worker, "DRAINING")
    second_worker.wait_until_ready()

    first_worker.stop_process()
    assert "the drain is incomplete: no other worker" in first_worker.log_path.read_text()
    first_worker.start_process()
    wait_for_state(connection, first_worker, "ALIVE")
    connection.execute("INSERT INTO numbers VALUES (8)")
    wait_for_rows(connection, "SELECT total FROM total", [(15,)])


def test_worker_exits_without_a_coordinator(nodes):
    nodes.start_cluster(worker_count=1)
    nodes["coordinator-0"].process.send_signal(signal.SIGSTOP)
    nodes["worker-0"].stop_process()
    assert "no coordinator leader has answered" in nodes["worker-0"].log_path.read_text()


def test_frontend_finishes_transactions_and_ends_other_sessions(nodes):
    nodes.start_cluster(worker_count=1)
    frontend, other_frontend = nodes["frontend-0"], nodes.start_node("frontend-1", {"drain-timeout": 1})
    idle_connection, subscriber, writer, loader = (frontend.connect() for _ in range(4))
    create_view(idle_connection)
    writer.execute("BEGIN")
    writer.execute("INSERT INTO numbers VALUES (4)")
    subscriber.pgconn.send_query(b"COPY (SUBSCRIBE total) TO STDOUT")
    assert subscriber.pgconn.get_result().status == psycopg.pq.ExecStatus.COPY_OUT
    with loader.cursor().copy("COPY numbers FROM STDIN") as copy:
        copy.write("8\n")
        frontend.process.terminate()
        while subscriber.pgconn.get_copy_data(0)[0] > 0:
            pass
        assert b"the frontend is shutting down" in subscriber.pgconn.get_result().error_message
        frontend.wait_for_response("/readyz", 503, "the node is shutting down")
        frontend.wait_for_response("/healthz", 200, "ok")
        with pytest.raises(psycopg.OperationalError, match="refused"):
            connect_to_port(frontend.port + 3)
        copy.write("16\n")
    writer.execute("INSERT INTO numbers VALUES (32)")
    writer.execute("COMMIT")
    assert frontend.process.wait(TIMEOUT_SECONDS) == SIGTERM_STATUS
    assert "the drain finished" in frontend.log_path.read_text()
    with pytest.raises(psycopg.errors.AdminShutdown):
        idle_connection.execute("SELECT 1")

    abandoned_writer = other_frontend.connect()
    abandoned_writer.execute("BEGIN")
    abandoned_writer.execute("INSERT INTO numbers VALUES (64)")
    other_frontend.stop_process()
    assert "--drain-timeout has expired, and 1 clients remain" in other_frontend.log_path.read_text()
    frontend.start_process()
    assert frontend.connect().execute("SELECT sum(number) FROM numbers").fetchall() == [(63,)]
