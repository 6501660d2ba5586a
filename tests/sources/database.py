"""A PostgreSQL server with logical replication, and helpers for the tests of sources."""

import contextlib
import os
import shutil
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Self

import psycopg

from clients_support import PostgresServer
from harness import connect_to_port, wait_until

TIMEOUT_SECONDS = 120
# Only sources use this address, so a test can drop their packets and keep its own connections.
SOURCE_ADDRESS = "127.0.0.99"


class LogicalServer(PostgresServer):
    source_user = "termflow"

    def __enter__(self) -> Self:
        super().__enter__()
        self.stop_server("fast")
        self.start_server()
        return self

    def get_data_directory(self) -> Path:
        return Path(self.directory) / "data"

    def start_server(self, accepts_sources: bool = True) -> None:
        addresses = f"127.0.0.1,{SOURCE_ADDRESS}" if accepts_sources else "127.0.0.1"
        options = (
            f"-p {self.port} -c unix_socket_directories= -c listen_addresses={addresses}"
            " -c fsync=off -c timezone=UTC -c wal_level=logical"
        )
        self.run_program("pg_ctl", "-D", "data", "-l", "server.log", "-w", "-t", "120", "-o", options, "start")

    def stop_server(self, mode: str) -> None:
        self.run_program("pg_ctl", "-D", "data", "-m", mode, "stop")

    def restart_server(self, accepts_sources: bool = True) -> None:
        self.stop_server("fast")
        self.start_server(accepts_sources)

    @contextlib.contextmanager
    def exclude_sources(self) -> Iterator[None]:
        self.restart_server(accepts_sources=False)
        yield
        self.restart_server()

    def copy_files(self) -> None:
        """The server must be stopped."""
        subprocess.run(["cp", "-a", "data", "copy"], cwd=self.directory, check=True)

    def restore_files(self) -> None:
        """Replaces the files of the stopped server by those of copy_files."""
        shutil.rmtree(self.get_data_directory())
        (Path(self.directory) / "copy").rename(self.get_data_directory())

    def promote_standby(self, keeps_slots: bool) -> None:
        """Starts the stopped server as a standby, and promotes it."""
        (self.get_data_directory() / "standby.signal").touch()
        if not keeps_slots:
            for slot_directory in (self.get_data_directory() / "pg_replslot").iterdir():
                shutil.rmtree(slot_directory)
        self.start_server()
        self.run_sql("SELECT pg_promote()")

    def signal_processes(self, signal_number: signal.Signals) -> None:
        """Signals the postmaster, and then its children."""
        pid = int((self.get_data_directory() / "postmaster.pid").read_text().split()[0])
        os.kill(pid, signal_number)
        for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(child), signal_number)

    def connect(self) -> psycopg.Connection:
        connection: psycopg.Connection = connect_to_port(self.port)
        return connection

    def run_sql(self, statement: str) -> list[tuple[Any, ...]]:
        with self.connect() as connection:
            cursor = connection.execute(statement.encode())
            return cursor.fetchall() if cursor.description else []

    def format_options(self, publication: str = "p") -> str:
        url = f"postgresql://{self.source_user}@{SOURCE_ADDRESS}:{self.port}/termflow"
        return f"connector = 'postgres', url = '{url}', publication = '{publication}'"


class Replication:
    """The source pg on the publication p, whose tables have the same names on both sides."""

    def __init__(self, cluster: Any, server: LogicalServer) -> None:
        self.cluster, self.server = cluster, server
        self.frontend_index = 0

    def run_sql(self, statement: str) -> Any:
        return self.cluster.run_sql(statement, TIMEOUT_SECONDS, self.frontend_index)

    def create_source(self, *tables: str, published: str | None = None) -> None:
        self.server.run_sql(f"CREATE PUBLICATION p FOR {published or 'TABLE ' + ', '.join(tables)}")
        self.run_sql(f"CREATE SOURCE pg WITH ({self.server.format_options()})")
        for table in tables:
            self.run_sql(f"CREATE TABLE {table} FROM pg TABLE 'public.{table}'")
        self.wait_for_source("state = 'RUNNING'")

    def wait_for_rows(self, query: str, expected: list[tuple[Any, ...]]) -> None:
        wait_until(lambda: self.run_sql(query) == expected, TIMEOUT_SECONDS, 0.05)
        assert self.run_sql(query) == expected, self.run_sql("TABLE termflow.sources")

    def wait_until_equal(self, query: str) -> None:
        self.wait_for_rows(query, self.server.run_sql(query))

    def wait_for_source(self, condition: str) -> None:
        self.wait_for_rows(f"SELECT source_name FROM termflow.sources WHERE {condition}", [("pg",)])

    def wait_for_table_stop(self, table: str) -> str:
        """Returns the table's error."""
        query = f"SELECT {{}} FROM termflow.source_tables WHERE table_name = '{table}'"
        self.wait_for_rows(query.format("state"), [("STOPPED",)])
        return str(self.run_sql(query.format("last_error"))[0][0])
