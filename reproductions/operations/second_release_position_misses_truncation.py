"""Exits 1 if records are skipped without a report after a Kafka broker lost its log's tail during an upgrade. Needs TERMFLOW_SECOND_RELEASE."""
import json
from operator_support import *
from clients_support import KafkaBroker, wait_for_offset, wait_for_stop


def has_bug():
    cluster = UpgradableCluster("truncation_during_upgrade", 17450, workers=1)
    cluster.checkout = check_setup(os.environ.get("TERMFLOW_SECOND_RELEASE"), "set TERMFLOW_SECOND_RELEASE to a checkout of commit 6d0b823e")
    with KafkaBroker(17458) as broker, cluster:
        def send_ids(ids):
            broker.send_records("gps", [json.dumps({"id": record_id}) for record_id in ids])

        broker.run_command("create", "gps", 1)
        broker.run_command("create", "intact", 1)
        # After a restart, all records have a later leader epoch than the first, as those at reused offsets do.
        broker.kill_broker()
        broker.start_broker()
        broker.send_records("intact", [json.dumps({"id": record_id, "note": "a"}) for record_id in range(10)])
        for table, constraint in {"intact": "", "intact_keyed": "PRIMARY KEY"}.items():
            cluster.run_sql(f"CREATE TABLE {table} (id int {constraint}, note text) WITH ({broker.format_options('intact')})")
            wait_for_offset(cluster, table, 10)
        cluster.run_sql(f"CREATE TABLE gps (id int) WITH ({broker.format_options('gps')})")
        send_ids(range(100))
        segment = f"{broker.directory}/data/gps-0/{0:020}.log"
        synced_bytes = os.path.getsize(segment)
        send_ids(range(100, 150))
        wait_for_offset(cluster, "gps", 150)

        cluster.run_command("stop")
        broker.kill_broker()
        if not IS_CONTROL:
            os.truncate(segment, synced_bytes)
        broker.run_command("close")
        broker.start_broker()
        send_ids(range(1000, 1080))
        cluster.upgrade()
        if not IS_CONTROL:
            assert "the right offset is 100 if" in wait_for_stop(cluster, "gps")
            cluster.run_sql("ALTER TABLE gps RESUME PARTITION 0 AT OFFSET 100")

        check_setup(wait_until(lambda: cluster.run_sql("SELECT 1 FROM gps WHERE id = 1079"), 60), "the reader did not resume")
        row_count = cluster.run_sql("SELECT count(*) FROM gps WHERE id >= 1000")[0][0]
        errors = cluster.run_sql("SELECT table_name FROM termflow.kafka_errors")
        stopped = cluster.run_sql("SELECT table_name FROM termflow.kafka_readers WHERE state = 'STOPPED'")
        print(f"expected: 80 new rows, and an error report; actual: {row_count} rows, errors of {errors}, {stopped=}")
        return row_count != 80 or errors != ([] if IS_CONTROL else [("gps",)]) or stopped != []


run_main(has_bug)
