"""A plain view on system tables does not see the columns that a later release has added to them."""

import pytest

from backup.test_backup import run_command

TABLES = [
    "pg_class",
    "pg_database",
    "pg_namespace",
    "pg_type",
    "termflow.kafka_partitions",
    "termflow.nodes",
    "termflow.views",
]
QUERIES = [
    "SELECT relname FROM objects NATURAL JOIN pg_class",
    "SELECT relname FROM objects WHERE EXISTS (SELECT 1 FROM pg_class WHERE relacl = 'mine')",
    *(f"SELECT * FROM {table} LIMIT 0" for table in TABLES),
]


def fetch_views(cluster):
    with cluster.connect() as connection:
        cursors = [connection.execute(f"TABLE view_{index}") for index in range(len(QUERIES))]
        return [(len(cursor.description), cursor.fetchall()) for cursor in cursors]


@pytest.mark.parametrize("release", ["first_release", "third_release"])
def test_upgrade_and_restore(request, start_cluster, cluster, tmp_path, release):
    old_cluster = start_cluster(workers=1, release=request.getfixturevalue(release))
    old_cluster.run_sql("CREATE TABLE objects (relname text, relacl text)")
    old_cluster.run_sql("INSERT INTO objects VALUES ('objects', 'mine')")
    for index, query in enumerate(QUERIES):
        old_cluster.run_sql(f"CREATE VIEW view_{index} AS {query}")
    expected = fetch_views(old_cluster)
    assert run_command(old_cluster, "backup", tmp_path / "before")[0] == 0
    old_cluster.restart()
    assert fetch_views(old_cluster) == expected
    assert run_command(old_cluster, "backup", tmp_path / "after")[0] == 0
    for backup in ("before", "after"):
        status, output = run_command(cluster, "restore", tmp_path / backup)
        assert status == 0, output
        assert fetch_views(cluster) == expected
        cluster.drop_all_objects()
