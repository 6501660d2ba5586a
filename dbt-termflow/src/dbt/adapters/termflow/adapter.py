"""The operations that the macros call."""

import hashlib
import threading
from dataclasses import dataclass, field

import agate
import psycopg
from dbt.adapters.base import BaseRelation, available
from dbt.adapters.contracts.relation import Policy
from dbt.adapters.sql import SQLAdapter
from dbt.adapters.termflow.connections import TermflowConnectionManager
from dbt_common.exceptions import DbtDatabaseError


@dataclass(frozen=True, eq=False, repr=False)
class TermflowRelation(BaseRelation):
    """A cluster has one database, so names omit it."""

    include_policy: Policy = field(default_factory=lambda: Policy(database=False))

    def quoted(self, identifier: str) -> str:
        return TermflowAdapter.quote(identifier)


class TermflowAdapter(SQLAdapter):
    ConnectionManager = TermflowConnectionManager
    Relation = TermflowRelation

    # A replacement also replaces the view's dependents, so concurrent ones with a common dependent would fail.
    replacement_lock = threading.Lock()

    @classmethod
    def date_function(cls) -> str:
        return "now()"

    @classmethod
    def quote(cls, identifier: str) -> str:
        return '"' + identifier.replace('"', '""') + '"'

    @classmethod
    def convert_number_type(cls, agate_table: agate.Table, col_idx: int) -> str:
        """The default types would round a decimal, and refuse an id above 2^31."""
        values = agate_table.columns[col_idx].values_without_nulls()
        is_integer = all(str(value).removeprefix("-").isdigit() and abs(value) < 2**63 for value in values)
        return "bigint" if is_integer else "numeric"

    convert_integer_type = convert_number_type

    @classmethod
    def convert_datetime_type(cls, agate_table: agate.Table, col_idx: int) -> str:
        """The default type would ignore a value's UTC offset."""
        values = agate_table.columns[col_idx].values_without_nulls()
        return "timestamptz" if any(value.tzinfo for value in values) else "timestamp"

    @available
    def quote_literal(self, value: object) -> str:
        return "'" + str(value).replace("'", "''") + "'"

    @available
    def compute_row_digest(self, rows: agate.Table) -> str:
        digest = hashlib.sha256()
        for row in rows:
            digest.update(repr(tuple(row)).encode())
        return digest.hexdigest()

    @available
    def load_rows(self, relation: BaseRelation, preparation: str, rows: agate.Table) -> str:
        """Runs the statements of preparation and copies rows into relation, in one transaction."""
        handle = self.connections.get_thread_connection().handle
        with (
            self.replacement_lock,
            self.connections.exception_handler(preparation),
            handle.transaction(),
            handle.cursor() as cursor,
        ):
            cursor.execute(preparation)
            with cursor.copy(f"COPY {relation} FROM STDIN") as copy:
                for row in rows:
                    copy.write_row(tuple(row))
        return ""

    @available
    def replace_view(self, sql: str) -> str:
        with self.replacement_lock:
            self.execute(sql)
        return ""

    @available
    def try_replace_view(self, sql: str) -> bool:
        """Returns False if CREATE OR REPLACE VIEW refuses the change of the view's columns."""
        try:
            self.replace_view(sql)
        except DbtDatabaseError as error:
            if isinstance(error.__cause__, psycopg.errors.InvalidTableDefinition):
                return False
            raise
        return True
