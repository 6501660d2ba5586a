# Expected failure: LOSS-17
"""Exits 1 if a topic is deleted with unread records and created again, and the table has neither their rows nor TOPIC_REPLACED."""
import json, sys
from harness import *
from clients_support import *

with exit_on_setup_failure(), KafkaBroker(17478) as broker, Cluster("kafka_recreated", 17470, workers=1) as cluster:
    broker.run_command("create", "gps", 1)
    cluster.run_sql(f"CREATE TABLE gps (id int) WITH ({broker.format_options('gps')})")
    assert wait_until(lambda: cluster.run_sql("SELECT DISTINCT state FROM termflow.kafka_readers") == [("RUNNING",)], 60)
    time.sleep(2)

    cluster.kill_nodes("frontend-0")
    broker.send_records("gps", [json.dumps({"id": record_id}) for record_id in range(100)])
    if not IS_CONTROL:
        broker.run_command("close")
        broker.run_command("delete", "gps")
        time.sleep(2)
        broker.run_command("create", "gps", 1)
    broker.send_records("gps", [json.dumps({"id": record_id}) for record_id in range(100, 110)])
    cluster.start_node("frontend-0")

    assert wait_until(lambda: cluster.run_sql("SELECT 1 FROM gps WHERE id = 109"), 60), "the reader did not resume"
    time.sleep(5)
    row_count = cluster.run_sql("SELECT count(*) FROM gps")[0][0]
    errors = cluster.run_sql("SELECT kind FROM termflow.kafka_errors")
print(f"expected: 110 rows, or TOPIC_REPLACED; actual: {row_count} rows, errors={errors}")
sys.exit(row_count != 110 and ("TOPIC_REPLACED",) not in errors)
