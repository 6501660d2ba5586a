"""A restored Kafka table can pass a malformed record, also if it was renamed before the backup."""

import subprocess

import pytest

from clients_support import wait_for_stop
from harness import wait_until
from kafka.tables import create_table, format_ids, wait_for_ids


def run_client(cluster, command, path):
    subprocess.run(["bin/termflow", command, "--frontend", f"127.0.0.1:{cluster.port}", path], check=True)


@pytest.mark.parametrize("on_error", ["stop", "skip"])
@pytest.mark.parametrize("first_name", ["t", "t_new"])
def test_restored_table_passes_a_malformed_record(cluster, kafka, create_topic, tmp_path, first_name, on_error):
    topic = create_topic()
    kafka.send_records(topic, format_ids([1]))
    create_table(cluster, kafka, topic, options=f"on_error = '{on_error}'", name=first_name)
    if first_name != "t":
        cluster.run_sql(f"ALTER TABLE {first_name} RENAME TO t")
    cluster.run_sql("CREATE MATERIALIZED VIEW v AS TABLE t")
    wait_for_ids(cluster, [1])
    run_client(cluster, "backup", tmp_path / "backup")
    cluster.drop_all_objects()
    run_client(cluster, "restore", tmp_path / "backup")

    kafka.send_records(topic, format_ids(["malformed", 2]))
    if on_error == "stop":
        wait_for_stop(cluster, "t")
        assert cluster.try_sql("ALTER TABLE t RESUME PARTITION 0 AT OFFSET 2") == "ALTER TABLE"
    has_continued = wait_until(lambda: cluster.run_sql("TABLE t ORDER BY id") == [(1,), (2,)], 30)
    assert has_continued, cluster.run_sql("SELECT state, last_error FROM termflow.kafka_readers")
