"""Exits 1 if a Kafka table from `backup --skip-kafka-rows` of release 6d0b823e silently skips records of a mirrored topic.

Such a backup has no topic id. Needs TERMFLOW_SECOND_RELEASE.
"""
from operator_support import *
from clients_support import wait_for_stop

OLD_RECORDS = ['{"id": -1}'] if IS_CONTROL else ['{"id": -1}'] * 100
RECORDS = [f'{{"id": {row_id}}}' for row_id in range(150)]
START_OFFSET = "earliest" if IS_CONTROL else "latest"
COUNT_QUERY = "SELECT count(*) FROM events WHERE id >= 0"


def has_bug():
    source = UpgradableCluster("mirror_source", 22700, workers=1)
    source.checkout = check_setup(os.environ.get("TERMFLOW_SECOND_RELEASE"), "set TERMFLOW_SECOND_RELEASE to a checkout of commit 6d0b823e")
    with create_backup_path() as backup_path:
        with KafkaBroker(22790) as broker, source:
            broker.send_records("events", OLD_RECORDS)
            source.run_sql(f"""CREATE TABLE events (id int) WITH (connector = 'kafka', bootstrap_servers = '{broker.address}',
                               topic = 'events', format = 'json', start_offset = '{START_OFFSET}')""")
            broker.send_records("events", RECORDS)
            check_setup(wait_until(lambda: source.run_sql(COUNT_QUERY) == [(150,)], 60), "the source table lacks records")
            print(require_command(source, "backup", backup_path, "--skip-kafka-rows", checkout=source.checkout))
        # The mirror has all 150 records of the table, at its own offsets from 0.
        with KafkaBroker(22790) as mirror, Cluster("mirror_target", 22700, workers=1) as target:
            mirror.send_records("events", RECORDS)
            print(require_command(target, "restore", backup_path))
            if not IS_CONTROL:
                assert "UNKNOWN_POSITION" in wait_for_stop(target, "events") and target.run_sql(COUNT_QUERY) == [(0,)]
                target.run_sql("ALTER TABLE events RESUME PARTITION 0 AT OFFSET 100")
            # The original topic could have the same records, of which the table must exclude the first 100.
            expected = ([(150,)], []) if IS_CONTROL else ([(50,)], [("UNKNOWN_POSITION", 100)])

            def read_state():
                return target.run_sql(COUNT_QUERY), target.run_sql("SELECT kind, end_offset FROM termflow.kafka_errors")

            wait_until(lambda: read_state() == expected, 25)
            print(f"expected={expected} actual={read_state()}")
            return read_state() != expected


run_main(has_bug)
