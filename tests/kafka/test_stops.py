"""A table stops before what it cannot apply, and continues without a loss or a repeat."""

import contextlib
import json
import os
import threading
import time

import psycopg
import pytest

from clients_support import KafkaBroker, SchemaRegistry, encode_avro, wait_for_offset, wait_for_stop
from harness import wait_until
from kafka.tables import create_table, format_ids, list_errors, wait_for_ids, wait_for_rows, wait_until_running

COMPACTED = ("cleanup.policy=compact", "segment.ms=1", "min.cleanable.dirty.ratio=0")


class CompactingBroker(KafkaBroker):
    def start_broker(self):
        with open(f"{self.directory}/server.properties", "a") as settings:
            settings.write("\nlog.cleaner.enable=true\nlog.cleaner.backoff.ms=200")
            settings.write("\nlog.cleaner.dedupe.buffer.size=4000000")
        super().start_broker()


def get_sqlstate(cluster, statement):
    with pytest.raises(psycopg.Error) as failure:
        cluster.run_sql(statement)
    return failure.value.sqlstate


def test_malformed_record_stops_only_its_table_until_it_is_skipped(cluster, connection, kafka, create_topic):
    topic = create_topic()
    create_table(cluster, kafka, topic)
    create_table(cluster, kafka, topic, "id text", name="healthy")
    cluster.run_sql("CREATE MATERIALIZED VIEW total AS SELECT sum(id) FROM t")
    cluster.run_sql("CREATE MATERIALIZED VIEW dependent AS TABLE total")
    kafka.send_records(topic, format_ids([1, 2, "three", 4]))

    error = wait_for_stop(cluster, "t")
    assert "partition 0 at offset 2" in error and '"three"' in error and "RESUME PARTITION 0 AT OFFSET 3" in error
    wait_for_rows(cluster, "SELECT count(*) FROM healthy", [(4,)])
    wait_for_rows(cluster, "TABLE dependent", [(3,)])
    assert cluster.run_sql("SELECT last_error FROM termflow.views") == [(error,), (error,)]
    warnings = []
    connection.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
    connection.execute("TABLE dependent")
    assert warnings == [f'materialized view "dependent" is stale: {error}']
    cluster.run_sql("FLUSH")
    cluster.run_sql("CREATE MATERIALIZED VIEW later AS SELECT count(*) FROM t")
    kafka.send_records(topic, format_ids([5]))
    query = "SELECT next_offset, end_offset, resume_offset FROM termflow.kafka_partitions WHERE table_name = 't'"
    wait_for_rows(cluster, query, [(2, 5, 3)])

    cluster.run_sql("ALTER TABLE t RESUME")
    assert wait_for_stop(cluster, "t") == error
    assert get_sqlstate(cluster, "ALTER TABLE t RESUME PARTITION 0 AT OFFSET 1") == "22023"
    assert get_sqlstate(cluster, "ALTER TABLE t RESUME PARTITION 0 AT OFFSET 6") == "22023"
    assert get_sqlstate(cluster, "ALTER TABLE t RESUME PARTITION 1 AT OFFSET 3") == "55000"
    assert list_errors(cluster) == []

    cluster.run_sql("ALTER TABLE t RESUME PARTITION 0 AT OFFSET 3")
    wait_for_ids(cluster, [1, 2, 4, 5])
    wait_until_running(cluster)
    assert get_sqlstate(cluster, "ALTER TABLE t RESUME PARTITION 0 AT OFFSET 3") == "55000"
    assert cluster.run_sql("SELECT DISTINCT last_error FROM termflow.views") == [(None,)]
    assert cluster.run_sql("SELECT first_offset, record_value FROM termflow.kafka_errors") == [(2, '{"id": "three"}')]


def test_each_partition_stops_at_its_own_record(cluster, kafka, create_topic):
    topic = create_topic(3)
    for partition, ids in enumerate([[1, "x", 2], ["y", 3], [4, 5]]):
        kafka.send_records(topic, format_ids(ids), partition)
    create_table(cluster, kafka, topic, "id int PRIMARY KEY")
    query = "SELECT next_offset, resume_offset FROM termflow.kafka_partitions ORDER BY kafka_partition"
    wait_for_rows(cluster, query, [(1, 2), (0, 1), (2, None)])
    cluster.run_sql("ALTER TABLE t RESUME PARTITION 1 AT OFFSET 1")
    wait_for_ids(cluster, [1, 3, 4, 5])
    assert "partition 0 at offset 1" in wait_for_stop(cluster, "t")

    cluster.run_sql("ALTER TABLE t SET (on_error = 'skip')")
    wait_for_ids(cluster, [1, 2, 3, 4, 5])
    wait_until_running(cluster)
    assert list_errors(cluster) == [("MALFORMED", 0, 1), ("MALFORMED", 1, 2)]

    cluster.run_sql("ALTER TABLE t RESET (on_error)")
    kafka.send_records(topic, format_ids(["z"]), 2)
    assert "partition 2 at offset 2" in wait_for_stop(cluster, "t")


def test_table_continues_once_its_columns_fit_the_record(cluster, kafka, create_topic):
    topic = create_topic()
    kafka.send_records(topic, ['{"id": 1, "note": "a"}', '{"id": 2}'])
    create_table(cluster, kafka, topic, "id int, note text NOT NULL")
    assert "not-null" in wait_for_stop(cluster, "t")
    cluster.run_sql("ALTER TABLE t DROP note")
    wait_for_ids(cluster, [1, 2])
    wait_until_running(cluster)
    assert list_errors(cluster) == []


def test_invalid_statements_are_refused(cluster, kafka, create_topic):
    create_table(cluster, kafka, create_topic())
    cluster.run_sql("CREATE TABLE resume (id int)")
    for statement, expected in {
        "ALTER TABLE resume RESUME": "42809",
        "ALTER TABLE resume SET (on_error = 'skip')": "22023",
        "ALTER TABLE missing RESUME": "42P01",
        "ALTER TABLE t SET (on_error = 'ignore')": "22023",
        "ALTER TABLE t SET (on_error = 'skip', topic = 'other')": "22023",
        "ALTER TABLE t RESUME PARTITION 0 AT OFFSET 99999999999999999999": "22023",
    }.items():
        assert get_sqlstate(cluster, statement) == expected, statement
    cluster.run_sql("ALTER TABLE IF EXISTS missing RESUME")


def test_late_schema_resumes_the_table(cluster, kafka, create_topic):
    schema = {"type": "record", "name": "Reading", "fields": [{"name": "id", "type": "int"}]}
    schemas = {1: schema}
    topic = create_topic()
    kafka.send_records(topic, [encode_avro(1, 1), encode_avro(2, 2), encode_avro(1, 3)])
    options = f"schema_registry_url = '{SchemaRegistry(schemas).url}'"
    create_table(cluster, kafka, topic, options=options, record_format="avro")
    assert "has no schema /schemas/ids/2" in wait_for_stop(cluster, "t")
    wait_for_ids(cluster, [1])
    schemas[2] = schema
    wait_for_ids(cluster, [1, 2, 3])
    wait_until_running(cluster)
    assert list_errors(cluster) == []


def test_old_record_waits_for_its_schema_although_the_table_skips_errors(cluster, kafka, create_topic):
    requested = threading.Event()

    class LaggingSchemas(dict):
        """Has its schemas from the second request on."""

        def get(self, schema_id):
            was_requested = requested.is_set()
            requested.set()
            return self[schema_id] if was_requested else None

    topic = create_topic()
    kafka.run_command("timestamp", int(time.time() * 1000) - 60_000)
    try:
        kafka.send_records(topic, [encode_avro(1, 1)])
    finally:
        kafka.run_command("timestamp", "-")
    schemas = LaggingSchemas({1: {"type": "record", "name": "Reading", "fields": [{"name": "id", "type": "int"}]}})
    options = f"on_error = 'skip', schema_registry_url = '{SchemaRegistry(schemas).url}'"
    create_table(cluster, kafka, topic, options=options, record_format="avro")
    wait_for_offset(cluster, "t", 1)
    assert cluster.run_sql("TABLE t") == [(1,)]


def test_transactions_and_retention_behind_the_reader_do_not_stop(cluster, kafka, create_topic):
    topic = create_topic()
    kafka.send_records(topic, format_ids([-2, -1, 0]))
    kafka.run_command("trim", topic, 0, 2)
    create_table(cluster, kafka, topic)
    kafka.run_command("close")
    kafka.run_command("transactional", topic)
    try:
        for record_id in range(1, 5):
            kafka.run_command("begin")
            kafka.send_records(topic, format_ids([record_id]))
            kafka.run_command("abort" if record_id % 2 else "commit")
            wait_for_offset(cluster, "t", 3 + 2 * record_id)
            kafka.run_command("trim", topic, 0, 3 + 2 * record_id)
    finally:
        kafka.run_command("close")
    wait_for_ids(cluster, [0, 2, 4])
    wait_until_running(cluster)
    assert list_errors(cluster) == []


def test_gap_stays_stopped_through_a_restart(start_cluster, kafka, create_topic):
    cluster, topic = start_cluster(workers=1), create_topic()
    create_table(cluster, kafka, topic)
    kafka.send_records(topic, format_ids([0]))
    wait_for_ids(cluster, [0])
    cluster.kill_nodes("frontend-0")
    kafka.send_records(topic, format_ids(range(1, 6)))
    kafka.run_command("trim", topic, 0, 3)
    cluster.start_node("frontend-0")
    error = wait_for_stop(cluster, "t")
    assert "at offset 1 (GAP)" in error

    cluster.restart()
    assert wait_for_stop(cluster, "t") == error
    kafka.run_command("trim", topic, 0, 4)
    cluster.run_sql("ALTER TABLE t RESUME")
    wait_for_ids(cluster, [0, 4, 5])
    assert list_errors(cluster) == [("GAP", 1, 4)]


def test_mirror_continues_at_the_offset_of_each_partition(cluster, kafka, create_topic):
    topic = create_topic(2)
    kafka.send_records(topic, format_ids([1]), 0)
    kafka.send_records(topic, format_ids([2]), 1)
    create_table(cluster, kafka, topic)
    wait_for_ids(cluster, [1, 2])
    kafka.run_command("close")
    kafka.run_command("delete", topic)
    kafka.run_command("create", topic, 2)
    kafka.send_records(topic, format_ids([1, 3]), 0)
    kafka.send_records(topic, format_ids([4]), 1)
    wait_for_rows(cluster, "SELECT count(stop_error) FROM termflow.kafka_partitions", [(2,)])
    assert "TOPIC_REPLACED" in wait_for_stop(cluster, "t")

    cluster.run_sql("ALTER TABLE t RESUME PARTITION 0 AT OFFSET 1")
    wait_for_ids(cluster, [1, 2, 3])
    cluster.run_sql("ALTER TABLE t RESUME")
    kafka.run_command("grow", topic, 3)
    kafka.send_records(topic, format_ids([5]), 2)
    wait_for_ids(cluster, [1, 2, 3, 4, 5])
    wait_until_running(cluster)


def test_compaction_stops_only_the_tables_that_can_have_missed_a_record(start_cluster, exit_stack, private_ports):
    broker = exit_stack.enter_context(CompactingBroker(next(private_ports)))
    cluster = start_cluster(workers=1)
    broker.run_command("create", "short", 1, *COMPACTED, "delete.retention.ms=1")
    broker.run_command("create", "long", 1, *COMPACTED)
    create_table(cluster, broker, "short", "id int PRIMARY KEY", name="late")
    create_table(cluster, broker, "long", "id int PRIMARY KEY", name="keyed")
    create_table(cluster, broker, "long", name="appended")
    create_table(cluster, broker, "long", options="allow_compaction = true", name="allowed")

    def send_id(record_id):
        for topic in ("short", "long"):
            broker.send_records(topic, [(str(record_id), json.dumps({"id": record_id}))])

    def has_compacted_twice():
        send_id(2)
        with open(f"{broker.directory}/data/cleaner-offset-checkpoint") as checkpoint:
            return sum(int(line.split()[2]) > 4 for line in checkpoint if " 0 " in line) == 2

    send_id(0)
    wait_for_rows(cluster, "SELECT sum(next_offset) FROM termflow.kafka_partitions", [(4,)])
    cluster.kill_nodes("frontend-0")
    send_id(1)
    send_id(1)
    assert wait_until(has_compacted_twice, 90)
    cluster.start_node("frontend-0")

    assert "at offset 1 (GAP)" in (error := wait_for_stop(cluster, "late")) and "delete.retention.ms" in error
    assert "allow_compaction" in wait_for_stop(cluster, "appended")
    wait_for_ids(cluster, [0, 1, 2], "keyed")
    wait_for_rows(cluster, "SELECT DISTINCT id FROM allowed ORDER BY id", [(0,), (1,), (2,)])
    cluster.run_sql("ALTER TABLE late RESUME")
    cluster.run_sql("ALTER TABLE appended SET (allow_compaction = true)")
    wait_for_ids(cluster, [0, 1, 2], "late")
    wait_until_running(cluster)
    assert list_errors(cluster) == [("GAP", 1, 2)]

    # A table that is idle for longer than delete.retention.ms has missed nothing.
    time.sleep(6)
    broker.run_command("close")
    broker.run_command("transactional", "producer")
    for record_id, outcome in ((3, "abort"), (4, "commit"), (5, "commit")):
        broker.run_command("begin")
        send_id(record_id)
        broker.run_command(outcome)
    wait_for_ids(cluster, [0, 1, 2, 4, 5], "late")


@pytest.mark.parametrize("release_name", ["first_release", "second_release", "third_release"])
def test_intact_position_of_an_earlier_release_continues(request, start_cluster, start_kafka, release_name):
    broker = start_kafka()
    cluster = start_cluster(workers=1, release=request.getfixturevalue(release_name))
    broker.run_command("create", "events", 1)
    # The records then have a later leader epoch than the first, as those at reused offsets do.
    broker.kill_broker()
    broker.start_broker()
    broker.send_records("events", [json.dumps({"id": record_id, "seen": 19700102}) for record_id in range(3)])
    # This release stops at such a timestamp, which the earlier ones have stored.
    create_table(cluster, broker, "events", "id int, seen timestamp")
    create_table(cluster, broker, "events", options="retention = '1 second'", name="expired")
    wait_for_offset(cluster, "expired", 3)
    wait_for_ids(cluster, range(3))
    wait_for_ids(cluster, [], "expired")

    cluster.restart()
    broker.send_records("events", format_ids([3]))
    wait_for_ids(cluster, range(4))
    wait_for_offset(cluster, "expired", 4)
    wait_until_running(cluster)
    assert list_errors(cluster) == []


def test_earlier_release_finds_reused_offsets_below_its_position(start_cluster, start_kafka, second_release):
    broker, cluster = start_kafka(), start_cluster(workers=1, release=second_release)
    broker.run_command("create", "events", 1)
    create_table(cluster, broker, "events")
    broker.send_records("events", format_ids(range(5)))
    segment = f"{broker.directory}/data/events-0/{0:020}.log"
    synced_bytes = os.path.getsize(segment)
    broker.send_records("events", format_ids(range(5, 10)))
    wait_for_ids(cluster, range(10))

    cluster.run_command("stop")
    broker.kill_broker()
    os.truncate(segment, synced_bytes)
    broker.run_command("close")
    broker.start_broker()
    broker.send_records("events", format_ids([10, 11]))
    cluster.restart()
    assert "(TRUNCATED): the broker lost its records from offset 5 on" in wait_for_stop(cluster, "t")
    cluster.run_sql("ALTER TABLE t RESUME")
    wait_for_ids(cluster, range(12))


@pytest.mark.open_bug("LOSS-806")
def test_earlier_release_finds_reused_offsets_whose_rows_expired(start_cluster, start_kafka, second_release):
    broker, cluster = start_kafka(), start_cluster(workers=1, release=second_release)
    broker.run_command("create", "events", 1)
    create_table(cluster, broker, "events", options="retention = '1 second'")
    broker.send_records("events", format_ids([0]))
    segment = f"{broker.directory}/data/events-0/{0:020}.log"
    synced_bytes = os.path.getsize(segment)
    broker.send_records("events", format_ids([1]))
    wait_for_offset(cluster, "t", 2)
    wait_for_ids(cluster, [])

    cluster.run_command("stop")
    broker.kill_broker()
    os.truncate(segment, synced_bytes)
    broker.run_command("close")
    broker.start_broker()
    broker.run_command("timestamp", int(time.time() * 1000) - 1000)
    broker.send_records("events", format_ids([2, 3]))
    cluster.restart()
    query = "SELECT stop_error FROM termflow.kafka_partitions WHERE stop_error IS NOT NULL OR next_offset = 3"
    assert wait_until(lambda: cluster.run_sql(query), 60) != [(None,)]


def test_earlier_release_finds_the_row_of_an_idle_partition(start_cluster, start_kafka, second_release):
    broker, cluster = start_kafka(), start_cluster(workers=1, release=second_release)
    broker.run_command("create", "events", 2)
    broker.kill_broker()
    broker.start_broker()
    create_table(cluster, broker, "events", options="partitions = 1", record_format="csv")
    broker.send_records("events", ["0"], 0)
    wait_for_ids(cluster, [0])
    broker.send_records("events", ["1"] * 1_100_000, 1)
    wait_for_rows(cluster, "SELECT count(*) FROM t", [(1_100_001,)])

    cluster.restart()
    broker.send_records("events", ["2"], 0)
    wait_for_rows(cluster, "SELECT id FROM t WHERE id <> 1 ORDER BY id", [(0,), (2,)])


def test_concurrent_resumes_and_frontend_kills_lose_and_repeat_nothing(start_cluster, kafka, create_topic):
    cluster, topic = start_cluster(workers=1, frontends=2), create_topic(3)
    ids = range(3000)
    for partition in range(3):
        kafka.send_records(topic, format_ids(n if n % 50 else f"x{n}" for n in ids[partition::3]), partition)
    create_table(cluster, kafka, topic)
    is_finished = threading.Event()

    def skip_stopped_records(frontend_index):
        query = "SELECT kafka_partition, resume_offset FROM termflow.kafka_partitions WHERE resume_offset IS NOT NULL"
        while not is_finished.wait(0.02):
            with contextlib.suppress(psycopg.Error):
                for partition, offset in cluster.run_sql(query, frontend_index=frontend_index):
                    statement = f"ALTER TABLE t RESUME PARTITION {partition} AT OFFSET {offset}"
                    cluster.run_sql(statement, frontend_index=frontend_index)

    operators = [threading.Thread(target=skip_stopped_records, args=[index % 2]) for index in range(4)]
    for operator in operators:
        operator.start()
    try:
        for index, row_count in enumerate([300, 900, 1500, 2100]):
            query = f"SELECT 1 FROM t HAVING count(*) > {row_count}"
            assert wait_until(lambda query=query: cluster.run_sql(query), 90, 0.02)
            cluster.kill_nodes(f"frontend-{index % 2}")
            cluster.start_node(f"frontend-{index % 2}")
        wait_for_ids(cluster, [n for n in ids if n % 50])
    finally:
        is_finished.set()
        for operator in operators:
            operator.join()
    assert sorted(cluster.run_sql("SELECT record_value FROM termflow.kafka_errors")) == sorted(
        (record,) for record in format_ids(f"x{n}" for n in ids[::50])
    )


def test_failed_batch_changes_nothing_unless_it_reports_40003(cluster, kafka, create_topic):
    topic = create_topic()
    kafka.send_records(topic, format_ids(["x", 1]))
    create_table(cluster, kafka, topic)
    error = wait_for_stop(cluster, "t")
    resume = "ALTER TABLE t RESUME PARTITION 0 AT OFFSET 1"
    assert get_sqlstate(cluster, f"BEGIN; {resume}; COMMIT") == "25001"
    assert get_sqlstate(cluster, "ALTER TABLE t SET (on_error = 'skip'); SELECT 1 / 0") == "22012"
    assert wait_for_stop(cluster, "t") == error and list_errors(cluster) == []
    assert get_sqlstate(cluster, f"{resume}; SELECT 1 / 0") == "40003"
    wait_for_ids(cluster, [1])

    kafka.send_records(topic, format_ids(["y", 2]))
    assert "at offset 2" in wait_for_stop(cluster, "t")
    cluster.run_sql("BEGIN; ALTER TABLE t SET (on_error = 'skip'); ALTER TABLE t ADD note text; COMMIT")
    wait_for_ids(cluster, [1, 2])
