"""Restored views continue exactly, although retention has removed their input."""

import shutil

import psycopg
import pytest

from backup.freight import (
    TIMEOUT_SECONDS,
    check_views,
    create_schema,
    run_command,
    run_step,
    wait_for_removal,
    write_steps,
)
from harness import wait_until


@pytest.mark.cpu_load(4)
@pytest.mark.memory(8)
@pytest.mark.parametrize("target_size", [{"workers": 1}, {"workers": 4, "log_servers": 3}], ids=["smaller", "larger"])
def test_backup_under_load_restores_into_another_size(
    start_cluster, cluster, connection, postgres, tmp_path, target_size
):
    create_schema(connection, postgres)
    connection.execute("ALTER MATERIALIZED VIEW odometer SET (parallelism = 2)")
    connection.execute("CREATE USER dispatcher; GRANT SELECT ON leaders TO dispatcher")
    steps = [0]
    with cluster.connect() as writer, write_steps(writer, steps):
        assert wait_until(lambda: steps[-1] >= 10, TIMEOUT_SECONDS)
        wait_for_removal(connection, 10)
        run_command(cluster.port, "backup", tmp_path)
        acknowledged_step = steps[-1]
        run_command(cluster.port, "backup", tmp_path)

    target = start_cluster(**target_size)
    run_command(target.port, "restore", tmp_path)
    with target.connect() as restored:
        (step,) = restored.execute("SELECT step FROM progress").fetchone()
        assert step >= acknowledged_step
        for next_step in range(step, step + 5):  # The first is a retry.
            run_step(restored, next_step)
        check_views(restored, postgres, step + 4)
    with target.connect_as("dispatcher") as dispatcher:
        assert len(dispatcher.execute("TABLE leaders").fetchall()) == 5
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            dispatcher.execute("TABLE odometer")

    target.restart()
    with target.connect() as restored:
        run_step(restored, step + 5)
        check_views(restored, postgres, step + 5)


def restore_in_place(cluster, directory):
    output = run_command(cluster.port, "backup", directory)
    cluster.drop_all_objects()
    return output + run_command(cluster.port, "restore", directory)


def test_suspended_view_keeps_its_last_result_and_resumes(cluster, connection, tmp_path):
    connection.execute("CREATE TABLE loads (step int, weight int) WITH (retention = '1 millisecond')")
    connection.execute("CREATE TABLE scales (id int PRIMARY KEY, divisor int)")
    connection.execute("INSERT INTO scales SELECT n, 2 FROM generate_series(1, 20000) n")
    connection.execute("CREATE MATERIALIZED VIEW total AS SELECT sum(weight) AS weight FROM loads")
    connection.execute(
        "CREATE MATERIALIZED VIEW scaled AS SELECT weight / divisor AS weight FROM total, scales WHERE id = 1"
    )
    connection.execute("CREATE MATERIALIZED VIEW doubled AS SELECT 2 * weight AS weight FROM scaled")
    connection.execute("INSERT INTO loads VALUES (1, 100); FLUSH")
    connection.execute("UPDATE scales SET divisor = 0; FLUSH")
    for divisor in range(3, 9):  # A compaction replaces the rows of the last good epoch.
        connection.execute(f"UPDATE scales SET divisor = {divisor} WHERE id > 1; FLUSH")
    connection.execute("INSERT INTO loads VALUES (2, 20); FLUSH")
    wait_for_removal(connection, 2, "loads")

    output = restore_in_place(cluster, tmp_path / "first")
    assert "view scaled is suspended" in output
    assert "(replacement)" not in output
    assert connection.execute("SELECT * FROM total, scaled, doubled").fetchall() == [(120, 50, 100)]
    assert connection.execute("SELECT count(*), sum(divisor) FROM scales").fetchall() == [(20000, 8 * 19999)]
    lookup_and_scan = "SELECT (SELECT divisor FROM scales WHERE id = 2), count(*) FROM scales"
    assert connection.execute(lookup_and_scan).fetchall() == [(8, 20000)]
    restore_in_place(cluster, tmp_path / "second")
    assert connection.execute("TABLE doubled").fetchall() == [(100,)]
    connection.execute("UPDATE scales SET divisor = 4 WHERE id = 1")
    assert wait_until(lambda: connection.execute("TABLE doubled").fetchall() == [(60,)], TIMEOUT_SECONDS)


def test_window_keeps_expiring_and_offsets_continue(cluster, connection, tmp_path):
    connection.execute("CREATE TABLE alarms (step int, ends_at timestamptz) WITH (retention = '1 millisecond')")
    connection.execute("CREATE MATERIALIZED VIEW active AS SELECT count(*) FROM alarms WHERE ends_at > now()")
    connection.execute(
        "INSERT INTO alarms VALUES (1, now() + '20 s'), (1, now() + '1 day'), (1, now() - '1 s'::interval)"
    )
    wait_for_removal(connection, 1, "alarms")
    prefix_query = "SELECT partition_id, start_offset, end_offset FROM termflow.get_epoch('active') ORDER BY 1"
    prefix = connection.execute(prefix_query).fetchall()

    restore_in_place(cluster, tmp_path)
    assert connection.execute(prefix_query).fetchall() == prefix
    assert wait_until(lambda: connection.execute("TABLE active").fetchall() == [(1,)], TIMEOUT_SECONDS)
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="retention has removed rows"):
        connection.execute("CREATE OR REPLACE MATERIALIZED VIEW active AS SELECT count(step) FROM alarms")


def test_lost_checkpoint_of_a_restored_view_is_not_rebuilt_from_fewer_rows(
    start_cluster, cluster, connection, tmp_path
):
    connection.execute("CREATE TABLE loads (step int) WITH (retention = '1 millisecond')")
    connection.execute("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM loads")
    connection.execute("INSERT INTO loads VALUES (1), (1)")
    wait_for_removal(connection, 1, "loads")
    run_command(cluster.port, "backup", tmp_path)
    target = start_cluster(workers=1)
    run_command(target.port, "restore", tmp_path)
    assert target.run_sql("TABLE total") == [(2,)]

    (worker_id,) = target.list_nodes("worker")
    target.kill_nodes(worker_id)
    shutil.rmtree(target.get_node_directory(worker_id))
    target.start_node(worker_id)
    assert wait_until(lambda: target.try_sql("SELECT state FROM termflow.views") == [("SUSPENDED",)], TIMEOUT_SECONDS)
