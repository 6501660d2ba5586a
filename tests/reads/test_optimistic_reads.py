"""Checks that a read on a frontend's cached catalog and epochs returns only confirmed outcomes."""

import signal
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import psycopg
import pytest

COMMIT_COUNT = 25


def read_value(connection, query):
    return connection.execute(query, prepare=True).fetchone()[0]


def test_reads_never_go_backwards_across_frontends(start_cluster):
    cluster = start_cluster(coordinators=3, frontends=2)
    cluster.run_sql("CREATE TABLE reports (vehicle_id int)")
    cluster.run_sql("INSERT INTO reports SELECT generate_series(1, 100000)")
    cluster.run_sql("CREATE MATERIALIZED VIEW vehicles AS SELECT vehicle_id, count(*) FROM reports GROUP BY 1", 120)
    query = "SELECT count FROM vehicles WHERE vehicle_id = 1"
    is_finished = Event()

    def write_reports():
        with cluster.connect() as writer:
            while not is_finished.is_set():
                writer.execute("INSERT INTO reports VALUES (1)")
                writer.execute("FLUSH")

    with ThreadPoolExecutor(1) as executor, cluster.connect(0) as first, cluster.connect(1) as second:
        writes = executor.submit(write_reports)
        try:
            latest_count = 0
            while latest_count < COMMIT_COUNT and not writes.done():
                # The second read of a frontend starts with a newer epoch than the other frontend knows.
                for connection in (first, first, second, second):
                    count = read_value(connection, query)
                    assert count >= latest_count
                    latest_count = count
        finally:
            is_finished.set()
        writes.result()


def test_reads_follow_catalog_changes_of_another_frontend(start_cluster):
    cluster = start_cluster(workers=1, frontends=2)
    query = "SELECT 100 / speed FROM vehicles WHERE vehicle_id = 1"
    with cluster.connect(0) as owner, cluster.connect(1) as reader:
        owner.execute("CREATE TABLE vehicles (vehicle_id int PRIMARY KEY, speed int)")
        owner.execute("INSERT INTO vehicles VALUES (1, 50)")
        owner.execute("CREATE ROLE dispatcher")
        reader.execute("SET ROLE dispatcher")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            read_value(reader, query)
        owner.execute("GRANT SELECT ON vehicles TO dispatcher")
        assert read_value(reader, query) == 2

        owner.execute("REVOKE SELECT ON vehicles FROM dispatcher")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            read_value(reader, query)

        # The error of a row that the role may no longer read is not reported either.
        owner.execute("GRANT SELECT ON vehicles TO dispatcher")
        assert read_value(reader, query) == 2
        owner.execute("UPDATE vehicles SET speed = 0")
        owner.execute("REVOKE SELECT ON vehicles FROM dispatcher")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            read_value(reader, query)
        reader.execute("RESET ROLE")
        with pytest.raises(psycopg.errors.DivisionByZero):
            read_value(reader, query)

        owner.execute("ALTER TABLE vehicles RENAME TO old_vehicles")
        owner.execute("CREATE TABLE vehicles (vehicle_id int PRIMARY KEY, speed int)")
        owner.execute("INSERT INTO vehicles VALUES (1, 25)")
        assert read_value(reader, query) == 4


def test_read_without_confirmation_returns_nothing(start_cluster):
    cluster = start_cluster(workers=1)
    query = "SELECT speed FROM vehicles WHERE vehicle_id = 1"
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE vehicles (vehicle_id int PRIMARY KEY, speed int)")
        connection.execute("INSERT INTO vehicles VALUES (1, 50)")
        assert read_value(connection, query) == 50
        cluster.signal_node("coordinator-0", signal.SIGSTOP)
        try:
            connection.execute("SET statement_timeout = 1000")
            with pytest.raises(psycopg.errors.QueryCanceled):
                read_value(connection, query)
        finally:
            cluster.signal_node("coordinator-0", signal.SIGCONT)
        connection.execute("RESET statement_timeout")
        assert read_value(connection, query) == 50
