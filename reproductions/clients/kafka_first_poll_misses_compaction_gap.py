"""Exits 1 if a keyed table keeps a deleted row without a GAP report, after a frontend kill inside its first poll and a compaction.

With --control the frontend is killed after that poll.
"""
import json, sys, time
from harness import *
from clients_support import *

RECORD_COUNT = 500


class CompactingBroker(KafkaBroker):
    def start_broker(self):
        with open(f"{self.directory}/server.properties", "a") as settings:
            settings.write("\n" + "\n".join([
                "log.cleaner.enable=true", "log.cleanup.policy=compact", "log.cleaner.delete.retention.ms=1000", "log.roll.ms=500",
                "log.cleaner.backoff.ms=200", "log.cleaner.min.cleanable.ratio=0", "log.cleaner.dedupe.buffer.size=8000000"]))
        super().start_broker()


create_record = lambda key: (str(key), json.dumps({"id": key, "padded": str(key)}))
with exit_on_setup_failure(), CompactingBroker(17968) as broker, Cluster("first_poll_gap", 17960, workers=1) as cluster:
    broker.run_command("create", "items", 1)
    broker.send_records("items", map(create_record, range(RECORD_COUNT)))
    cluster.run_sql(f"CREATE TABLE items (id int PRIMARY KEY, padded char(200000)) WITH ({broker.format_options('items')})")
    count_rows = lambda: cluster.run_sql("SELECT count(*) FROM items")[0][0]
    assert wait_until(lambda: count_rows() >= (RECORD_COUNT if IS_CONTROL else 1), 180, 0.01)
    time.sleep(1 if IS_CONTROL else 0)
    cluster.kill_nodes("frontend-0")
    broker.send_records("items", [("0", None), ("1", None)])
    # The later records close the segment. The cleaner then removes the tombstones.
    for index in range(12):
        time.sleep(1)
        broker.send_records("items", [create_record(RECORD_COUNT + index)])
    cluster.start_node("frontend-0")
    assert "delete.retention.ms" in wait_for_stop(cluster, "items")
    cluster.run_sql("ALTER TABLE items RESUME")
    wait_for_offset(cluster, "items", RECORD_COUNT + 14)
    deleted_rows = cluster.run_sql("SELECT id FROM items WHERE id < 2")
    errors = cluster.run_sql("SELECT kind, first_offset, end_offset, message FROM termflow.kafka_errors")
    print(f"{deleted_rows=} {errors=}")
sys.exit(bool(deleted_rows) and not errors)
