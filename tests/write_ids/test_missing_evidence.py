"""Retries whose original has left no digest: an earlier release stored it, or its table is dropped."""

import pytest


def run_write(cluster, producer, statement):
    return cluster.try_sql(f"SET termflow.write_id = '{producer}:1'; {statement}")


def start_upgraded_cluster(start_cluster, release, statement):
    cluster = start_cluster(workers=1, release=release)
    cluster.run_sql("CREATE TABLE events (id int, note text, at timestamptz DEFAULT now())")
    cluster.run_sql(f"SET termflow.write_id = 'loader:1'; {statement}")
    cluster.restart()
    return cluster


def test_id_without_a_digest_refuses_other_values(start_cluster, third_release):
    insert = "INSERT INTO events VALUES (1, 'a'), (2, '{}')"
    cluster = start_upgraded_cluster(start_cluster, third_release, insert.format("b"))
    assert not run_write(cluster, "loader", insert.format("b")).startswith("ERROR")
    for other in (insert.format("c"), "INSERT INTO events VALUES (2, 'b')"):
        assert run_write(cluster, "loader", other).startswith("ERROR 22023")
    assert cluster.run_sql("SELECT id, note FROM events ORDER BY id") == [(1, "a"), (2, "b")]


@pytest.mark.open_bug("LOSS-708")
def test_id_without_a_digest_refuses_another_query(start_cluster, third_release):
    cluster = start_upgraded_cluster(start_cluster, third_release, "INSERT INTO events (id) SELECT 1")
    assert run_write(cluster, "loader", "INSERT INTO events (id) SELECT 2").startswith("ERROR 22023")


@pytest.mark.open_bug("WRONG-709")
def test_retry_after_the_drop_of_a_renamed_table_is_refused(cluster):
    cluster.run_sql("CREATE TABLE events (id int); CREATE TABLE archive (id int)")
    run_write(cluster, "rotated", "INSERT INTO events VALUES (1)")
    cluster.run_sql("ALTER TABLE events RENAME TO old; CREATE TABLE events (id int)")
    cluster.run_sql("INSERT INTO archive TABLE old; DROP TABLE old")
    run_write(cluster, "rotated", "INSERT INTO events VALUES (1)")
    assert cluster.run_sql("TABLE archive UNION ALL TABLE events") == [(1,)]
