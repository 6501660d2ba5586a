import json
import os
import shutil
import subprocess
from pathlib import Path

import pytest

from support.servers import LocalCluster

DBT_PROGRAMS = Path(os.environ["TERMFLOW_DBT_DIRECTORY"], "bin")


class Project:
    """A dbt project, and a copy of the adapter that pip has installed."""

    def __init__(self, directory: Path, port: int) -> None:
        self.directory = directory / "project"
        self.library_directory = directory / "library"
        source_directory = shutil.copytree("dbt-termflow", directory / "adapter")
        options = ["--quiet", "--no-index", "--no-deps", "--no-build-isolation", "--target", self.library_directory]
        subprocess.run([DBT_PROGRAMS / "python", "-m", "pip", "install", *options, source_directory], check=True)
        target = {"type": "termflow", "host": "127.0.0.1", "port": port, "schema": "freight", "threads": 4}
        self.write_file("profiles.yml", json.dumps({"freight": {"target": "test", "outputs": {"test": target}}}))
        self.write_file("dbt_project.yml", "{name: freight, profile: freight}")

    def write_file(self, name: str, text: str) -> None:
        path = self.directory / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)

    def run_dbt(self, *arguments: str, expected_status: int = 0) -> str:
        environment = dict(os.environ, PYTHONPATH=str(self.library_directory), DBT_SEND_ANONYMOUS_USAGE_STATS="false")
        command = [DBT_PROGRAMS / "dbt", "--no-use-colors", *arguments]
        result = subprocess.run(command, cwd=self.directory, env=environment, capture_output=True, text=True)
        assert result.returncode == expected_status, result.stdout + result.stderr
        return result.stdout


@pytest.fixture
def project(cluster: LocalCluster, tmp_path: Path) -> Project:
    return Project(tmp_path, cluster.port)
