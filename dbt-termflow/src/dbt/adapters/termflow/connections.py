"""Connects dbt to a frontend with psycopg."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

import psycopg
from dbt.adapters.contracts.connection import AdapterResponse, Connection, Credentials
from dbt.adapters.events.logging import AdapterLogger
from dbt.adapters.sql import SQLConnectionManager
from dbt_common.exceptions import DbtDatabaseError

LOGGER = AdapterLogger("Termflow")


@dataclass
class TermflowCredentials(Credentials):
    """A target of profiles.yml. An omitted value comes from the environment, as for psql."""

    database: str = "termflow"
    schema: str = "public"
    host: str | None = None
    port: int = 4566
    user: str = "termflow"
    password: str | None = None
    sslmode: str | None = None
    sslrootcert: str | None = None

    _ALIASES = {"dbname": "database", "pass": "password"}

    @property
    def type(self) -> str:
        return "termflow"

    @property
    def unique_field(self) -> str:
        return self.host or ""

    def _connection_keys(self) -> tuple[str, ...]:
        return "host", "port", "user", "database", "schema", "sslmode"


def log_notice(notice: psycopg.errors.Diagnostic) -> None:
    log_message = LOGGER.warning if notice.severity_nonlocalized == "WARNING" else LOGGER.debug
    log_message(notice.message_primary)


class TermflowConnectionManager(SQLConnectionManager):
    """Commits each query by itself, because a block could write only one table."""

    TYPE = "termflow"

    @classmethod
    def open(cls, connection: Connection) -> Connection:
        if connection.state == "open":
            return connection
        target = connection.credentials

        def connect() -> psycopg.Connection[tuple[object, ...]]:
            handle = psycopg.connect(
                host=target.host,
                port=target.port,
                dbname=target.database,
                user=target.user,
                password=target.password,
                sslmode=target.sslmode,
                sslrootcert=target.sslrootcert,
                application_name="dbt",
                connect_timeout=10,
                autocommit=True,
                prepare_threshold=None,
            )
            handle.add_notice_handler(log_notice)
            return handle

        return cls.retry_connection(connection, connect, LOGGER, retryable_exceptions=[psycopg.OperationalError])

    @contextmanager
    def exception_handler(self, sql: str) -> Iterator[None]:
        try:
            yield
        except psycopg.Error as error:
            raise DbtDatabaseError(str(error)) from error

    def cancel(self, connection: Connection) -> None:
        connection.handle.cancel_safe()

    @classmethod
    def get_response(cls, cursor: psycopg.Cursor[tuple[object, ...]]) -> AdapterResponse:
        return AdapterResponse(_message=cursor.statusmessage or "OK", rows_affected=max(0, cursor.rowcount))

    @classmethod
    def data_type_code_to_name(cls, type_code: int | str) -> str:
        data_type = psycopg.postgres.types.get(type_code)
        if data_type is None:
            return f"type {type_code}"
        return data_type.name + ("[]" if data_type.array_oid == type_code else "")

    def add_begin_query(self) -> None:
        pass

    def add_commit_query(self) -> None:
        pass
