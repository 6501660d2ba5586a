"""A backup must be restorable after write ids have covered tables that were dropped since."""

import subprocess

import pytest

LOAD_COUNT = 12


def run_client(cluster, command, path):
    arguments = ["bin/termflow", command, "--frontend", f"127.0.0.1:{cluster.port}", path]
    return subprocess.run(arguments, capture_output=True, text=True, check=False)


@pytest.mark.parametrize("drops_staging", [False, True])
def test_restore_after_loads_through_staging_tables(cluster, connection, tmp_path, drops_staging):
    connection.execute("CREATE TABLE events (id int)")
    for sequence in range(1, LOAD_COUNT + 1):
        staging = f"staging_{sequence}"
        connection.execute(f"CREATE TABLE {staging} (id int)")
        connection.execute(
            f"SET termflow.write_id = 'loader:{sequence}'; INSERT INTO {staging} VALUES ({sequence});"
            f"INSERT INTO events SELECT * FROM {staging}"
        )
        if drops_staging:
            connection.execute(f"DROP TABLE {staging}")
    assert run_client(cluster, "backup", tmp_path / "backup").returncode == 0
    cluster.drop_all_objects()
    result = run_client(cluster, "restore", tmp_path / "backup")
    assert result.returncode == 0, result.stderr
    assert cluster.run_sql("SELECT count(*) FROM events") == [(LOAD_COUNT,)]


def test_restore_keeps_the_ids_that_derive_from_a_truncated_table(cluster, connection, tmp_path):
    connection.execute("CREATE TABLE staging (id int); CREATE TABLE events (id int)")
    load = "SET termflow.write_id = 'truncated:1'; INSERT INTO staging VALUES (1); INSERT INTO events VALUES (1)"
    connection.execute(load)
    connection.execute("TRUNCATE staging")
    assert run_client(cluster, "backup", tmp_path / "backup").returncode == 0
    cluster.drop_all_objects()
    assert run_client(cluster, "restore", tmp_path / "backup").returncode == 0
    connection.execute(load)
    assert cluster.run_sql("TABLE staging UNION ALL TABLE events") == [(1,)]
