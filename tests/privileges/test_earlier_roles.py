"""A role of 9ed61b1f with the name of a predefined role keeps its access, and shares it with nobody."""

import subprocess

import pytest
from psycopg.errors import InsufficientPrivilege

from backup.freight import run_command


def check_roles(cluster):
    cluster.run_sql("CREATE USER prometheus IN ROLE pg_monitor")
    with cluster.connect_as("prometheus") as member:
        assert member.execute("TABLE termflow.nodes").fetchall() != []
        for statement in ("TABLE salaries", "SET ROLE pg_monitor"):
            with pytest.raises(InsufficientPrivilege):
                member.execute(statement)
    for name in ("pg_monitor", "pg_write_all_data"):
        with cluster.connect_as(name) as earlier:
            assert earlier.execute("TABLE salaries").fetchall() == [(100,)]
            with pytest.raises(InsufficientPrivilege):
                earlier.execute("INSERT INTO salaries VALUES (1)")
    assert cluster.run_sql("SELECT pg_get_userbyid(relowner) FROM pg_class WHERE relname = 'salaries'") == [
        ("termflow",)
    ]
    cluster.run_sql("DROP ROLE pg_monitor, pg_write_all_data")
    assert cluster.run_sql("SELECT pg_has_role('prometheus', 'pg_monitor', 'USAGE')") == [(True,)]


def test_upgrade_and_restore(start_cluster, third_release, cluster, tmp_path):
    source = start_cluster(workers=1, release=third_release)
    source.run_sql("CREATE TABLE salaries (amount int)")
    source.run_sql("INSERT INTO salaries VALUES (100)")
    for name in ("pg_monitor", "pg_write_all_data"):
        source.run_sql(f"CREATE USER {name}")
    command = [third_release / "bin/termflow", "backup", tmp_path, "--frontend", f"127.0.0.1:{source.port}"]
    subprocess.run(command, check=True, timeout=300)
    source.restart()
    check_roles(source)
    run_command(cluster.port, "restore", tmp_path)
    check_roles(cluster)
