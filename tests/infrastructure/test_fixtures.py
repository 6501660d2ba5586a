"""Checks that each fixture gives a working server. The tests are also examples of their use."""

import psycopg
import pytest

from clients_support import wait_for_offset


@pytest.mark.parametrize("run_index", range(2))
def test_shared_servers_are_empty_for_each_test(connection, postgres, run_index):
    for database in (connection, postgres):
        database.execute("CREATE TABLE events (id int)")
        database.execute("CREATE VIEW event_ids AS SELECT id FROM events")
        database.execute(f"INSERT INTO events VALUES ({run_index})")
        assert database.execute("SELECT id FROM event_ids").fetchall() == [(run_index,)]
    connection.execute("CREATE MATERIALIZED VIEW event_count AS SELECT count(*) FROM event_ids")
    connection.execute("CREATE USER dispatcher")


def test_shared_broker_feeds_table(cluster, kafka, create_topic):
    topic = create_topic()
    kafka.send_records(topic, ['{"id": 7}'])
    cluster.run_sql(f"CREATE TABLE events (id int) WITH ({kafka.format_options(topic)})")
    wait_for_offset(cluster, "events", 1)
    assert cluster.run_sql("SELECT id FROM events") == [(7,)]


def test_cluster_restarts_from_earlier_release(start_cluster, third_release):
    cluster = start_cluster(workers=1, release=third_release)
    cluster.run_sql("CREATE TABLE events (id int)")
    cluster.run_sql("INSERT INTO events VALUES (7)")
    cluster.restart()
    assert cluster.run_sql("SELECT id FROM events") == [(7,)]


def test_network_cluster_drops_packets(start_network_cluster):
    cluster = start_network_cluster(worker_count=1, log_count=1, coordinator_count=1)
    cluster.run_sql("CREATE TABLE events (id int)")
    cluster.drop_packets(["frontend-0"], ["log-0"])
    with pytest.raises(psycopg.Error):
        cluster.run_sql("SELECT id FROM events", timeout_seconds=2)
    cluster.heal_network()
    assert cluster.retry_sql("SELECT id FROM events", timeout_seconds=120) == []
