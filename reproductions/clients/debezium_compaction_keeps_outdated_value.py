"""Exits 1 if a short frontend outage leaves an outdated large value from a compacted Debezium topic, instead of stopping the table.

While the frontend is down, one UPDATE replaces a large value, and the next one changes only the status, so its event
omits that value. Kafka compacts the first event away. The new status with the old value would be a row
that the source never had. --control uses a topic without compaction.
"""
import glob, json, sys, time
from clients_support import IS_CONTROL, KafkaBroker, exit_on_setup_failure, wait_for_offset, wait_for_stop
from harness import Cluster


class CompactingBroker(KafkaBroker):
    def start_broker(self):
        with open(f"{self.directory}/server.properties", "a") as settings:
            settings.write("\nlog.cleaner.enable=true\nlog.cleaner.backoff.ms=200\nlog.cleaner.min.cleanable.ratio=0.01"
                           f"\nlog.roll.ms=500\nlog.cleanup.policy={'delete' if IS_CONTROL else 'compact'}\n")
        super().start_broker()

    def list_batch_offsets(self, topic):
        offsets = []
        for path in glob.glob(f"{self.directory}/data/{topic}-0/*.log"):
            data, position = open(path, "rb").read(), 0
            while position + 12 <= len(data):
                offsets.append(int.from_bytes(data[position:position + 8], "big"))
                position += 12 + int.from_bytes(data[position + 8:position + 12], "big")
        return offsets


def send_event(operation, shipment_id, status, manifest):
    row = {"id": shipment_id, "status": status, "manifest": manifest}
    broker.send_records("shipments", [(json.dumps({"id": shipment_id}), json.dumps({"op": operation, "before": None, "after": row}))])


with exit_on_setup_failure(), CompactingBroker(27470) as broker, Cluster("debezium_compaction", 27460, workers=1) as cluster:
    broker.run_command("create", "shipments", 1)
    send_event("c", 1, "booked", "old manifest" + "x" * 4000)
    cluster.run_sql("CREATE TABLE shipments (id integer PRIMARY KEY, status text, manifest text) "
                    f"WITH ({broker.format_options('shipments')}, envelope = 'debezium')")
    wait_for_offset(cluster, "shipments", 1)
    cluster.kill_nodes("frontend-0")
    send_event("u", 1, "booked", "new manifest" + "x" * 4000)
    send_event("u", 1, "cleared", "__debezium_unavailable_value")
    for shipment_id in range(2, 10):
        time.sleep(1)
        send_event("c", shipment_id, "booked", "")
    time.sleep(2)
    if (1 in broker.list_batch_offsets("shipments")) != IS_CONTROL:
        raise RuntimeError("the broker did not compact offset 1 as configured")
    cluster.start_node("frontend-0")
    wait_for_offset(cluster, "shipments", 11 if IS_CONTROL else 2)
    error = None if IS_CONTROL else wait_for_stop(cluster, "shipments")
    rows = cluster.run_sql("SELECT status, left(manifest, 12) FROM shipments WHERE id = 1")
expected = [("cleared", "new manifest") if IS_CONTROL else ("booked", "old manifest")]
print(f"{expected=} {rows=} {error=}")
sys.exit(rows != expected or not (IS_CONTROL or "compaction" in error))
