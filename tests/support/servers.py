"""The clusters that the fixtures return."""

import subprocess
from pathlib import Path
from typing import Any

from psycopg import sql

from harness import Cluster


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

    def list_exited_nodes(self) -> list[str]:
        return [node_id for node_id in self.list_nodes() if not self.find_pid(node_id)]

    def drop_all_objects(self) -> None:
        """Drops every relation, and every role but termflow."""
        relation_query = """
            SELECT CASE relkind WHEN 'm' THEN 'MATERIALIZED VIEW' WHEN 'v' THEN 'VIEW' ELSE 'TABLE' END, relname
            FROM pg_catalog.pg_class JOIN pg_catalog.pg_namespace ON pg_namespace.oid = relnamespace
            WHERE nspname = 'public' AND relkind IN ('r', 'm', 'v')"""
        role_query = "SELECT 'ROLE', role_name FROM termflow.roles WHERE role_name <> 'termflow'"
        with self.connect() as connection:
            connection.execute("SET statement_timeout = '60s'")
            for query, template in ((relation_query, "DROP {} IF EXISTS {} CASCADE"), (role_query, "DROP {} {}")):
                for kind, name in connection.execute(query).fetchall():
                    connection.execute(sql.SQL(template).format(sql.SQL(kind), sql.Identifier(name)))
            if remaining_relations := connection.execute(relation_query).fetchall():
                raise RuntimeError(f"relations remain after the cleanup: {remaining_relations}")
