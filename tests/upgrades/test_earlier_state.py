"""The checks that this release adds also protect the tables and write ids that 9ed61b1f has stored."""

import json

import pytest

from harness import wait_until
from kafka.tables import create_table, wait_for_ids

STOP_QUERY = "SELECT 1 FROM termflow.kafka_readers WHERE state = 'STOPPED'"


def send_creation(broker, row):
    lsn = 10 * row["id"]
    event = {"op": "c", "after": row, "source": {"lsn": lsn, "txId": lsn, "ts_ms": 1_700_000_000_000 + lsn}}
    broker.send_records("t", [(json.dumps({"id": row["id"]}), json.dumps(event))])


@pytest.mark.parametrize("is_upgrade", [False, True])
@pytest.mark.parametrize("change", ["added_column", "renamed_field"])
def test_debezium_table_has_no_null_for_a_source_value(start_cluster, start_kafka, third_release, change, is_upgrade):
    broker, cluster = start_kafka(), start_cluster(workers=1, release=third_release if is_upgrade else None)
    broker.run_command("create", "t", 1)
    columns = "id int PRIMARY KEY" + (", price int" if change == "renamed_field" else "")
    create_table(cluster, broker, "t", columns, "envelope = 'debezium'")
    send_creation(broker, {"id": 1, "price": 5})
    wait_for_ids(cluster, [1])
    cluster.restart()

    if change == "added_column" and cluster.try_sql("ALTER TABLE t ADD price int").startswith("ERROR 55000"):
        return
    send_creation(broker, {"id": 2, "cost" if change == "renamed_field" else "price": 6})
    assert wait_until(lambda: cluster.run_sql(f"{STOP_QUERY} UNION SELECT 1 FROM t WHERE id = 2"), 90)
    assert cluster.run_sql(STOP_QUERY) or cluster.run_sql("TABLE t ORDER BY id") == [(1, 5), (2, 6)]


@pytest.mark.parametrize("is_upgrade", [False, True])
def test_retry_of_a_query_stores_no_row_twice(start_cluster, third_release, is_upgrade):
    cluster = start_cluster(workers=1, release=third_release if is_upgrade else None)
    cluster.run_sql("CREATE TABLE t (id int)")
    query = "SET termflow.write_id = 'loader:1'; INSERT INTO t VALUES (1); INSERT INTO t VALUES (2)"
    cluster.run_sql(query)
    cluster.restart()
    cluster.try_sql(query)
    assert cluster.run_sql("TABLE t ORDER BY id") == [(1,), (2,)]
