"""ALTER TABLE changes the brokers and the readers of a table without a loss or a repeat."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

import psycopg
import pytest

from clients_support import KafkaBroker, SchemaRegistry, encode_avro, wait_for_offset, wait_for_stop
from kafka.tables import (
    create_table,
    format_ids,
    get_error,
    list_errors,
    run_backup_command,
    wait_for_ids,
    wait_for_rows,
    wait_until_running,
)

READER_COUNT_QUERY = "SELECT count(*) FROM termflow.kafka_readers WHERE state = 'RUNNING'"


def move_broker(broker: KafkaBroker, port: int) -> None:
    """Starts the killed broker with its data on another port. Its controller keeps its port."""
    settings = Path(broker.directory, "server.properties")
    old_address, broker.address, broker.port = broker.address, f"127.0.0.1:{port}", port
    settings.write_text(settings.read_text().replace(old_address, broker.address))
    broker.tool.kill()
    broker.tool.wait()
    broker.start_broker()
    broker.start_tool(broker.log_file)


def test_reader_count_changes_under_load(start_cluster, kafka, create_topic):
    cluster = start_cluster(workers=1, frontends=2)
    topic = create_topic(6)
    create_table(cluster, kafka, topic)
    cluster.run_sql("CREATE MATERIALIZED VIEW v AS SELECT count(*) AS total, count(DISTINCT id) AS ids FROM t")
    is_finished = Event()

    def send_until_finished() -> int:
        record_count = 0
        while not is_finished.wait(0.01):
            kafka.send_records(topic, format_ids(range(record_count, record_count + 5)), record_count // 5 % 6)
            record_count += 5
        return record_count

    with ThreadPoolExecutor() as executor:
        producer = executor.submit(send_until_finished)
        try:
            for change, reader_count in [("SET (readers = 5)", 5), ("SET (readers = 1)", 1), ("RESET (readers)", 2)]:
                cluster.run_sql(f"ALTER TABLE t {change}")
                wait_for_rows(cluster, READER_COUNT_QUERY, [(reader_count,)])
                [(stored_count,)] = cluster.run_sql("SELECT count(*) FROM t")
                wait_for_rows(cluster, f"SELECT count(*) > {stored_count + 200} FROM t", [(True,)])
            cluster.run_sql("ALTER TABLE t SET (readers = 4)")
            cluster.restart()
        finally:
            is_finished.set()
    wait_for_rows(cluster, "TABLE v", [(producer.result(), producer.result())])
    wait_for_rows(cluster, READER_COUNT_QUERY, [(4,)])
    wait_for_rows(cluster, "SELECT count(*), sum(next_offset) FROM termflow.kafka_partitions", [(6, producer.result())])
    assert list_errors(cluster) == []


def test_table_follows_its_broker_to_another_address(start_cluster, start_kafka, private_ports, tmp_path):
    broker = start_kafka()
    cluster = start_cluster(workers=1, environment={"TERMFLOW_KAFKA_DIRECTORY": str(tmp_path)})
    broker.run_command("create", "moved", 1)
    create_table(cluster, broker, "moved")
    broker.send_records("moved", format_ids([1, 2]))
    wait_for_ids(cluster, [1, 2])
    broker.kill_broker()
    wait_for_rows(cluster, "SELECT DISTINCT state FROM termflow.kafka_readers", [("FAILING",)])
    move_broker(broker, next(private_ports))
    broker.send_records("moved", format_ids([3]))
    cluster.run_sql(f"ALTER TABLE t SET (bootstrap_servers = '{broker.address}')")
    wait_for_ids(cluster, [1, 2, 3])

    (tmp_path / "moved.properties").write_text(f"bootstrap.servers={broker.address}")
    cluster.run_sql("ALTER TABLE t SET (connection = 'moved', readers = 3)")
    run_backup_command(cluster, "backup", tmp_path / "backup")
    cluster.drop_all_objects()
    broker.send_records("moved", format_ids([4]))
    run_backup_command(cluster, "restore", tmp_path / "backup")
    wait_for_ids(cluster, [1, 2, 3, 4])
    wait_for_rows(cluster, READER_COUNT_QUERY, [(3,)])


def test_topic_of_another_kafka_cluster_is_refused(cluster, kafka, create_topic, start_kafka):
    topic = create_topic()
    other = start_kafka()
    other.run_command("create", topic, 1)
    other.send_records(topic, format_ids([7, 8, 9]))
    create_table(cluster, kafka, topic, options="on_error = 'skip'")
    for record_id in (1, 2):
        error = get_error(cluster, f"ALTER TABLE t SET (bootstrap_servers = '{other.address}', readers = 3)")
        assert error.sqlstate == "55000" and "does not identify the topic" in str(error)
        kafka.send_records(topic, format_ids([record_id]))
        wait_for_ids(cluster, range(1, record_id + 1))
    wait_for_rows(cluster, READER_COUNT_QUERY, [(2,)])


def test_return_from_a_mirror_repeats_no_record(start_cluster, kafka, create_topic, start_kafka, tmp_path):
    cluster = start_cluster(workers=1, environment={"TERMFLOW_KAFKA_DIRECTORY": str(tmp_path)})
    topic, mirror = create_topic(), start_kafka()
    mirror.run_command("create", topic, 1)
    connection_file = tmp_path / "brokers.properties"
    connection_file.write_text(f"bootstrap.servers={kafka.address}")
    options = f"connector = 'kafka', connection = 'brokers', topic = '{topic}', format = 'json', readers = 1"
    cluster.run_sql(f"CREATE TABLE t (id int) WITH ({options})")

    def send_and_read(record_id: int) -> None:
        for broker in (kafka, mirror):
            broker.send_records(topic, format_ids([record_id]))
        wait_for_offset(cluster, "t", record_id + 1)

    def reload_connection(broker: KafkaBroker) -> None:
        connection_file.write_text(f"bootstrap.servers={broker.address}")
        cluster.run_sql("ALTER TABLE t RESUME")

    send_and_read(0)
    reload_connection(mirror)
    assert "TOPIC_REPLACED" in wait_for_stop(cluster, "t")
    cluster.run_sql("ALTER TABLE t RESUME PARTITION 0 AT OFFSET 1")
    send_and_read(1)
    assert get_error(cluster, f"ALTER TABLE t SET (bootstrap_servers = '{kafka.address}')").sqlstate == "55000"
    for broker, next_offset in [(kafka, 2), (mirror, 3)]:
        reload_connection(broker)
        assert f"offset {next_offset - 1} (TOPIC_REPLACED)" in wait_for_stop(cluster, "t")
        cluster.run_sql(f"ALTER TABLE t RESUME PARTITION 0 AT OFFSET {next_offset}")
        send_and_read(next_offset)
    wait_for_ids(cluster, range(4))
    assert [kind for kind, *_ in list_errors(cluster)] == ["TOPIC_REPLACED"] * 3


def test_table_continues_with_another_registry(cluster, kafka, create_topic):
    topic = create_topic()
    schema = {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "int"}]}
    old, new = SchemaRegistry({1: schema}), SchemaRegistry({1: schema, 2: schema})
    kafka.send_records(topic, [encode_avro(1, 1), encode_avro(2, 2)])
    create_table(cluster, kafka, topic, options=f"schema_registry_url = '{old.url}'", record_format="avro")
    wait_for_ids(cluster, [1])
    cluster.run_sql(f"ALTER TABLE t SET (schema_registry_url = '{new.url}')")
    wait_for_ids(cluster, [1, 2])
    wait_until_running(cluster)


def test_invalid_changes_are_refused(cluster, kafka, create_topic):
    definition = f"CREATE TABLE t (id int) WITH ({kafka.format_options(create_topic())})"
    cluster.run_sql(f"{definition}; ALTER TABLE t SET (bootstrap_servers = '{kafka.address}', readers = 3)")
    for change in [
        "SET (readers = 0)",
        "SET (readers = 65)",
        "SET (bootstrap_servers = 'no port')",
        f"SET (bootstrap_servers = '{kafka.address}', connection = 'both')",
        "SET (schema_registry_url = 'http://127.0.0.1')",
        "RESET (bootstrap_servers)",
    ]:
        assert get_error(cluster, f"ALTER TABLE t {change}").sqlstate == "22023", change
    cluster.run_sql("CREATE ROLE table_owner LOGIN; GRANT CREATE ON SCHEMA public TO table_owner")
    cluster.run_sql("ALTER TABLE t OWNER TO table_owner")
    with cluster.connect_as("table_owner") as owner, pytest.raises(psycopg.errors.InsufficientPrivilege):
        owner.execute(f"ALTER TABLE t SET (bootstrap_servers = '{kafka.address}')")
    wait_for_rows(cluster, READER_COUNT_QUERY, [(3,)])
