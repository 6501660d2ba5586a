"""Runs the SQL of the manual's pages. A text block after an SQL block has the rows of its last statement."""

import re
from collections.abc import Callable
from pathlib import Path

import pytest

from harness import wait_until
from support.servers import LocalCluster


def run_page(cluster: LocalCluster, name: str) -> None:
    rows: list[tuple[object, ...]] = []
    blocks = re.findall(r"(?ms)^```(\w+)\n(.*?)^```", Path(f"docs/{name}.md").read_text())
    with cluster.connect() as connection:
        for language, text in blocks:
            if language == "sql":
                for statement in filter(str.strip, re.split(r"(?m);(?: *--.*)?$", text)):
                    cursor = connection.execute(statement.encode())
                    rows = cursor.fetchall() if cursor.description else []
            elif language == "text":
                assert [" " + " | ".join(map(str, row)) for row in rows] == text.splitlines()
            elif text == "kill -9 PID\n":
                cluster.kill_nodes(rows[0][0])


def test_tutorial(start_cluster: Callable[..., LocalCluster]) -> None:
    cluster = start_cluster(workers=4)
    run_page(cluster, "tutorial")
    assert wait_until(lambda: cluster.run_sql("SELECT 1 FROM termflow.resets WHERE outcome = 'FINISHED'"), 60)


@pytest.mark.parametrize(
    ("name", "query", "expected"),
    [
        ("cookbook", "SELECT count(*) FROM termflow.views", [(7,)]),
        ("reference/sql-functions", "SELECT billed_kg(7), count(*) FROM charges", [(100, 0)]),
        ("geography", "SELECT count, id FROM trucks_in_depot, nearest_trucks ORDER BY meters", [(1, 1), (1, 2)]),
    ],
)
def test_page(start_cluster: Callable[..., LocalCluster], name: str, query: str, expected: object) -> None:
    cluster = start_cluster(workers=1)
    run_page(cluster, name)
    assert cluster.run_sql(query) == expected
