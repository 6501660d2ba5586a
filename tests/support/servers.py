"""The clusters that the fixtures return."""

import subprocess
from pathlib import Path
from typing import Any

import psycopg
from psycopg import sql

from harness import Cluster


def drop_schemas_and_roles(connection: psycopg.Connection) -> None:
    """Drops every schema, role and privilege that the statements of a test can have added, also in PostgreSQL."""
    schema_query = """
        SELECT nspname FROM pg_catalog.pg_namespace
        WHERE nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'termflow')"""
    role_query = "SELECT rolname FROM pg_catalog.pg_roles WHERE rolname !~ '^pg_' AND rolname <> 'termflow'"
    for query, template in (
        (schema_query, "DROP SCHEMA {0} CASCADE"),
        (role_query, "DROP OWNED BY {0}; DROP ROLE {0}"),
    ):
        for (name,) in connection.execute(query).fetchall():
            connection.execute(sql.SQL(template).format(sql.Identifier(name)))
    connection.execute("""
        ALTER DEFAULT PRIVILEGES REVOKE ALL ON TABLES FROM PUBLIC;
        ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO termflow;
        ALTER DEFAULT PRIVILEGES REVOKE ALL ON SCHEMAS FROM PUBLIC;
        ALTER DEFAULT PRIVILEGES GRANT ALL ON SCHEMAS TO termflow;
        REVOKE CREATE ON DATABASE termflow FROM PUBLIC;
        GRANT CONNECT, TEMPORARY ON DATABASE termflow TO PUBLIC""")


class LocalCluster(Cluster):
    """A cluster of `termflow cluster start`, from this checkout or from that of an earlier release."""

    def __init__(self, name: str, port: int, release: Path | None = None, **options: Any) -> None:
        super().__init__(name, port, **options)
        self.checkout = release or Path.cwd()

    def run_command(self, command: str, *arguments: object) -> subprocess.CompletedProcess[str]:
        program = self.checkout / "bin/termflow"
        return subprocess.run(
            [program, "cluster", command, "--data-dir", self.directory, *map(str, arguments)],
            env=self.environment,
            capture_output=True,
            text=True,
        )

    def restart(self, release: Path | None = None) -> None:
        """Stops all nodes, and starts them from release, by default from this checkout."""
        self.run_command("stop")
        self.checkout = release or Path.cwd()
        result = self.start_all()
        if result.returncode:
            raise RuntimeError(f"the start from {self.checkout} failed: {result.stderr}")

    def connect_as(self, role: str, options: str = "", frontend_index: int = 0) -> psycopg.Connection:
        """Opens an autocommit connection of a role without a password."""
        port = self.port + frontend_index
        return psycopg.connect(
            host="127.0.0.1", port=port, user=role, dbname="termflow", options=options, autocommit=True
        )

    def list_exited_nodes(self) -> list[str]:
        return [node_id for node_id in self.list_nodes() if not self.find_pid(node_id)]

    def drop_all_objects(self) -> None:
        """Drops every relation, and restores the schemas, roles and privileges of a new cluster."""
        with self.connect() as connection:
            connection.execute("SET statement_timeout = '60s'")
            drop_schemas_and_roles(connection)
            connection.execute("CREATE SCHEMA public; GRANT USAGE ON SCHEMA public TO PUBLIC")
            relation_query = "SELECT relname FROM pg_catalog.pg_class WHERE oid > 16384"
            if remaining_relations := connection.execute(relation_query).fetchall():
                raise RuntimeError(f"relations remain after the cleanup: {remaining_relations}")
