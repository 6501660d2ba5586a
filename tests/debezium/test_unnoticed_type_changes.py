"""A table stops once its topic shows that the source has narrowed a type."""

import contextlib
import subprocess

import pytest

from debezium.pipeline import TIMEOUT_SECONDS, Pipeline
from debezium.servers import PostgresSource
from harness import wait_until

COLUMNS = "id int PRIMARY KEY, v float8"
TABLE_NAMES = ["deleted", "updated", "upgraded", "upgraded_and_updated"]


@pytest.fixture(scope="module")
def pipeline():
    setup = "".join(
        f"CREATE TABLE {name} ({COLUMNS}); INSERT INTO {name} VALUES (1, 2.6), (2, 1);" for name in TABLE_NAMES
    )
    with contextlib.ExitStack() as stack:
        yield Pipeline(stack, PostgresSource, setup, 27400)


def assert_equal_or_stopped(pipeline, name, expected_ids):
    """Waits until the table has expected_ids, so that it has read every event, unless it stops."""

    def has_read_all():
        return pipeline.cluster.run_sql(f"SELECT id FROM {name} ORDER BY 1") == [(row_id,) for row_id in expected_ids]

    if not wait_until(lambda: has_read_all() or pipeline.get_stops(name), TIMEOUT_SECONDS, 0.1):
        raise RuntimeError(f"table {name} does not advance")
    is_stopped = wait_until(lambda: pipeline.get_stops(name), 10, 0.1)
    assert is_stopped or pipeline.is_equal(name, "id, v::text"), pipeline.get_rows(name, "id, v::text")


@pytest.mark.parametrize("name", [pytest.param("deleted", marks=pytest.mark.open_bug("WRONG-982")), "updated"])
def test_deletion_shows_a_narrowed_type(pipeline, name):
    pipeline.create_table(name, COLUMNS)
    pipeline.wait_until_equal(name)
    pipeline.source.run_sql(f"ALTER TABLE {name} ALTER v TYPE int")
    if name == "updated":
        pipeline.source.run_sql(f"UPDATE {name} SET v = 5 WHERE id = 2")
    pipeline.source.run_sql(f"DELETE FROM {name} WHERE id = 2")
    assert_equal_or_stopped(pipeline, name, [1])


@pytest.mark.parametrize(
    "name", [pytest.param("upgraded", marks=pytest.mark.open_bug("WRONG-983")), "upgraded_and_updated"]
)
def test_first_event_after_an_upgrade_has_a_narrowed_type(pipeline, name, start_cluster, fourth_release, monkeypatch):
    cluster = start_cluster(workers=1, release=fourth_release)
    monkeypatch.setattr(pipeline, "cluster", cluster)
    pipeline.create_table(name, COLUMNS)
    pipeline.wait_until_equal(name)
    cluster.restart()
    command = ["bin/termflow", "finalize-upgrade", "--frontend", f"127.0.0.1:{cluster.port}"]
    if not wait_until(lambda: subprocess.run(command, check=False).returncode == 0, TIMEOUT_SECONDS):
        raise RuntimeError("finalize-upgrade fails")
    if name == "upgraded_and_updated":
        pipeline.source.run_sql(f"UPDATE {name} SET v = 5 WHERE id = 2")
    pipeline.source.run_sql(f"ALTER TABLE {name} ALTER v TYPE int")
    pipeline.source.run_sql(f"INSERT INTO {name} VALUES (3, 3)")
    assert_equal_or_stopped(pipeline, name, [1, 2, 3])
