# Expected failure: LOSS-16
"""Exits 1 if a running reader that has detected a truncation does not read the records that the broker acknowledges afterwards."""
import json, sys
from harness import *
from clients_support import *

def create_records(ids):
    return [json.dumps({"id": record_id}) for record_id in ids]

with exit_on_setup_failure(), KafkaBroker(17468) as broker, Cluster("kafka_detected_truncation", 17460, workers=1) as cluster:
    broker.run_command("create", "gps", 1)
    cluster.run_sql(f"CREATE TABLE gps (id int) WITH ({broker.format_options('gps')})")
    broker.send_records("gps", create_records(range(100)))
    segment = f"{broker.directory}/data/gps-0/{0:020}.log"
    synced_bytes = os.path.getsize(segment)
    broker.send_records("gps", create_records(range(100, 150)))
    assert wait_until(lambda: cluster.run_sql("SELECT count(*) FROM gps") == [(150,)], 60)

    broker.kill_broker()
    if not IS_CONTROL:
        os.truncate(segment, synced_bytes)
    broker.run_command("close")
    broker.start_broker()
    wait_until(lambda: IS_CONTROL or cluster.run_sql("SELECT 1 FROM termflow.kafka_errors"), 40)
    broker.send_records("gps", create_records(range(1000, 1080)))

    assert wait_until(lambda: cluster.run_sql("SELECT 1 FROM gps WHERE id = 1079"), 60), "the reader did not resume"
    time.sleep(3)
    new_row_count = cluster.run_sql("SELECT count(*) FROM gps WHERE id >= 1000")[0][0]
    errors = cluster.run_sql("SELECT kind, first_offset, end_offset FROM termflow.kafka_errors")
print(f"expected: 80 rows of the new records; actual: {new_row_count} rows, errors={errors}")
sys.exit(new_row_count != 80)
