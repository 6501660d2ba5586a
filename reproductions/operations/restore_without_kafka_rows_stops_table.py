"""Exits 1 if a table from backup --skip-kafka-rows does not read the records that its topic still retains.

With --control, Kafka has deleted no record.
"""

from clients_support import KafkaBroker, wait_for_offset
from harness import Cluster, wait_until
from operator_support import IS_CONTROL, create_backup_path, require_command, run_main


def has_bug():
    with KafkaBroker(24820) as broker, Cluster("skipped_kafka_rows", 24800, workers=1) as cluster:
        broker.run_command("create", "events", 1)
        broker.send_records("events", [f'{{"id": {record_id}}}' for record_id in range(3)])
        cluster.run_sql(f"CREATE TABLE events (id int) WITH ({broker.format_options('events')})")
        wait_for_offset(cluster, "events", 3)
        first_offset = 0 if IS_CONTROL else 2
        broker.run_command("trim", "events", 0, first_offset)
        with create_backup_path() as backup_path:
            require_command(cluster, "backup", "--skip-kafka-rows", backup_path)
            cluster.run_sql("DROP TABLE events")
            print(require_command(cluster, "restore", backup_path))

        expected = [(record_id,) for record_id in range(first_offset, 3)]
        wait_until(lambda: cluster.run_sql("TABLE events ORDER BY id") == expected, 20)
        actual = cluster.run_sql("TABLE events ORDER BY id")
        print(f"{expected=} {actual=}", cluster.run_sql("SELECT stop_error FROM termflow.kafka_partitions"))
        return actual != expected


run_main(has_bug)
