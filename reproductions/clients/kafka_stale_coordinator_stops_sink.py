"""A group coordinator that is cut off from Kafka's controller stops sinks, although nothing is lost (SINK-1, SINK-2).

Broker 2 leads __consumer_offsets and loses its connection to the controller, which elects the in-sync broker 1. Sinks
commit there. After a restart of the frontend, a sink that asks broker 2 reads an older progress. It must retry, and
recover with the broker. With --control, broker 2 is killed instead.
"""

import sys
import time

from broker_group_support import SMALL_HEAPS, BrokerGroup
from clients_support import IS_CONTROL, exit_on_setup_failure
from harness import Cluster, wait_until

SINK_COUNT = 24

with (
    exit_on_setup_failure(),
    BrokerGroup(28650, 2, ["offsets.topic.num.partitions=1"]) as brokers,
    Cluster("kafka_stale_coordinator", 28660, workers=1, heap_options=SMALL_HEAPS) as cluster,
):

    def insert_row(row_id, timeout_seconds):
        """Waits until each sink has delivered the row or is STOPPED, and returns how many have delivered it."""
        cluster.run_sql(f"INSERT INTO shipments VALUES ({row_id}); FLUSH")
        ((epoch,),) = cluster.run_sql("SELECT epoch FROM termflow.get_epoch('open_shipments')")
        query = f"SELECT count(*) FROM termflow.sinks WHERE delivered_epoch >= {epoch}"
        wait_until(lambda: cluster.run_sql(f"{query} OR state = 'STOPPED'") == [(SINK_COUNT,)], timeout_seconds)
        return cluster.run_sql(query)[0][0]

    def restart_frontend():
        cluster.kill_nodes("frontend-0")
        assert cluster.start_node("frontend-0").returncode == 0
        assert wait_until(lambda: cluster.run_sql("TABLE open_shipments"), 60)

    brokers.create_topic("__consumer_offsets", "2,1")
    brokers.create_topic("__transaction_state", "1,2")
    cluster.run_sql("CREATE TABLE shipments (id int PRIMARY KEY)")
    cluster.run_sql("CREATE MATERIALIZED VIEW open_shipments AS SELECT id FROM shipments")
    for index in range(SINK_COUNT):
        brokers.create_topic(f"feed{index}", "1,2")
        cluster.run_sql(
            f"CREATE SINK feed{index} FROM open_shipments WITH ({brokers.format_options(f'feed{index}')}, key = 'id')"
        )
    assert insert_row(1, 90) == SINK_COUNT

    if IS_CONTROL:
        brokers.kill_member(2)
    else:
        brokers.controller_link.set_blocked(True)
    time.sleep(6)  # Twice broker.session.timeout.ms.
    restart_frontend()
    assert insert_row(2, 20) > 0
    restart_frontend()
    insert_row(3, 15)
    brokers.controller_link.set_blocked(False)
    delivered_count = insert_row(4, 120)
    stops = cluster.run_sql("SELECT last_error, count(*) FROM termflow.sinks WHERE state = 'STOPPED' GROUP BY 1")
print(f"expected: {SINK_COUNT} sinks deliver after the partition\nactual: {delivered_count} deliver; stopped: {stops}")
sys.exit(0 if delivered_count == SINK_COUNT else 1)
