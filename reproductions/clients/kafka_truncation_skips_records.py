# Expected failure: LOSS-16
"""Exits 1 if records that a broker acknowledged after it lost its log's tail become neither a row nor a reported error."""
import json, sys
from harness import *
from clients_support import *

def create_records(ids):
    return [json.dumps({"id": record_id}) for record_id in ids]

with exit_on_setup_failure(), KafkaBroker(17458) as broker, Cluster("kafka_truncation", 17450, workers=1) as cluster:
    broker.run_command("create", "gps", 1)
    cluster.run_sql(f"CREATE TABLE gps (id int) WITH ({broker.format_options('gps')})")
    broker.send_records("gps", create_records(range(100)))
    segment = f"{broker.directory}/data/gps-0/{0:020}.log"
    synced_bytes = os.path.getsize(segment)
    broker.send_records("gps", create_records(range(100, 150)))
    assert wait_until(lambda: cluster.run_sql("SELECT count(*) FROM gps") == [(150,)], 60)

    # A power loss of one machine: the frontend ends, and the broker loses the 50 records that it had not synced.
    cluster.kill_nodes("frontend-0")
    broker.kill_broker()
    if not IS_CONTROL:
        os.truncate(segment, synced_bytes)
    broker.run_command("close")
    broker.start_broker()
    broker.send_records("gps", create_records(range(1000, 1080)))
    cluster.start_node("frontend-0")

    assert wait_until(lambda: cluster.run_sql("SELECT 1 FROM gps WHERE id = 1079"), 60), "the reader did not resume"
    time.sleep(5)
    new_row_count = cluster.run_sql("SELECT count(*) FROM gps WHERE id >= 1000")[0][0]
    errors = cluster.run_sql("SELECT kind, first_offset, end_offset FROM termflow.kafka_errors")
    readers = cluster.run_sql("SELECT state, last_error FROM termflow.kafka_readers")
print(f"expected: 80 rows of the new records, or an error report; actual: {new_row_count} rows, errors={errors}, readers={readers}")
sys.exit(new_row_count != 80 and not errors)
