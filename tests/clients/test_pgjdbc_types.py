"""Released versions of pgJDBC read and bind the values whose types they look up in the catalog."""

import os
import subprocess
from pathlib import Path

import psycopg
import pytest


def run_client(version: str, connection: psycopg.Connection) -> list[str]:
    info = connection.info
    arguments = [
        Path(os.environ["JAVA_HOME"], "bin/java"),
        "-XX:TieredStopAtLevel=1",
        "-cp",
        Path(os.environ["TERMFLOW_PGJDBC_DIRECTORY"], f"postgresql-{version}.jar"),
        Path(__file__).with_name("JdbcValues.java"),
        f"jdbc:postgresql://127.0.0.1:{info.port}/{info.dbname}?user={info.user}",
    ]
    return subprocess.run(list(map(str, arguments)), stdout=subprocess.PIPE, text=True, check=True).stdout.splitlines()


@pytest.mark.parametrize("version", ["42.6.0", "42.7.4", "42.7.7", "42.7.13", "42.7.15"])
def test_values_match_postgres(connection, postgres, version):
    expected = run_client(version, postgres)
    assert [line.split(":")[0] for line in expected if " failed: " in line] == ["unknown type failed"]
    assert run_client(version, connection) == expected
