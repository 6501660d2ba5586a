"""Exits 1 if a Debezium key change on a compacted topic copies an outdated large value, instead of stopping the table.

While the frontend is down, one UPDATE replaces a large value, and the next one changes the row's key, so its creation
omits that value. The connector has tombstones.on.delete=false.
Kafka compacts the first event away. --control uses a topic without compaction.
"""
import glob, sys, time
from clients_support import IS_CONTROL, KafkaBroker, exit_on_setup_failure, wait_for_offset, wait_for_stop
from harness import Cluster
from key_change_support import *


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


with exit_on_setup_failure(), CompactingBroker(27470) as broker, Cluster("debezium_compacted_key_change", 27460, workers=1) as cluster:
    broker.run_command("create", "shipments", 1)
    broker.send_records("shipments", [create_event("c", 1, "old" * 4000, 10)])
    create_table(cluster, broker, "shipments")
    wait_for_offset(cluster, "shipments", 1)
    cluster.kill_nodes("frontend-0")
    broker.send_records("shipments", [create_event("u", 1, "new" * 4000, 20)])
    for record in create_key_change(1, 2, 30)[::2]:
        broker.send_records("shipments", [record])
    for shipment_id in range(10, 18):
        time.sleep(1)
        broker.send_records("shipments", [create_event("c", shipment_id, "", 100 + shipment_id)])
    time.sleep(2)
    if (1 in broker.list_batch_offsets("shipments")) != IS_CONTROL:
        raise RuntimeError("the broker did not compact offset 1 as configured")
    cluster.start_node("frontend-0")
    wait_for_offset(cluster, "shipments", 12 if IS_CONTROL else 3)
    error = None if IS_CONTROL else wait_for_stop(cluster, "shipments")
    actual = [row for row in select_prefixes(cluster, "shipments") if row[0] < 10]
expected = [(2, "new")] if IS_CONTROL else []
print(f"{expected=} {actual=} {error=}")
sys.exit(actual != expected or not (IS_CONTROL or "REPLICA IDENTITY FULL" in error))
