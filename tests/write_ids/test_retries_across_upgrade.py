"""An identical retry that 4c728174 accepts also succeeds after the upgrade."""

import psycopg
import pytest

SCRIPTS = [
    "CREATE TABLE IF NOT EXISTS a (id int); INSERT INTO a VALUES (1); INSERT INTO events VALUES (1)",
    "CREATE TABLE b (id int); INSERT INTO b VALUES (1); INSERT INTO events TABLE b; DROP TABLE b",
    "INSERT INTO events VALUES (1); CREATE OR REPLACE VIEW v AS SELECT 1 AS n",
    "INSERT INTO events VALUES (1); SET termflow.write_id = 'other:1'; INSERT INTO history VALUES (1);"
    " INSERT INTO events VALUES (2)",
]


def list_failures(cluster):
    failures = []
    for index, script in enumerate(SCRIPTS):
        with cluster.connect() as connection:
            try:
                connection.execute(f"SET termflow.write_id = 'loader-{index}:1'; {script}")
            except psycopg.errors.InvalidParameterValue as error:
                failures.append(f"{script}: {error}")
    return failures


@pytest.mark.open_bug("PROMISE-971")
def test_identical_retry_succeeds_after_the_upgrade(start_cluster, fourth_release):
    cluster = start_cluster(workers=1, release=fourth_release)
    cluster.run_sql("CREATE TABLE events (id int); CREATE TABLE history (id int)")
    for _ in range(2):
        if failures := list_failures(cluster):
            pytest.fail(f"4c728174 has refused {failures}")
    cluster.restart()
    assert list_failures(cluster) == []
