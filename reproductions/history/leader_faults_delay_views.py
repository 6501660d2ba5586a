"""Exits 1 if a lossy link of the coordinator leader, or the loss of both leaders, delays a view without a failed member by over 2 s."""
import sys, tempfile
from history_support import *
from guards_support import IS_CONTROL, MAX_EXTRA_DELAY_SECONDS, UnrelatedView

NORMAL_DELAY_SECONDS = 0.25

with tempfile.TemporaryDirectory() as directory:
    cluster = NodeCluster(directory, 7100, worker_count=3, java_options="-XX:TieredStopAtLevel=1")
    cluster.install_firewall()
    with cluster:
        view, delays = UnrelatedView(cluster), []
        for loss_percent, roles in [(30, ["coordinator"]), (100, ["coordinator", "log"])] * 3:
            leaders = [cluster.find_leader(role) for role in roles]
            view.reset_delay()
            if not IS_CONTROL:
                cluster.drop_packets(leaders, [node_id for node_id in cluster.nodes if node_id not in leaders], loss_percent)
            time.sleep(6)
            delays.append(view.get_max_delay_seconds())
            cluster.heal_network()
            time.sleep(4)
        view.stop()
print(f"expected: delays of at most {MAX_EXTRA_DELAY_SECONDS + NORMAL_DELAY_SECONDS} s; actual: {delays}")
sys.exit(max(delays) > MAX_EXTRA_DELAY_SECONDS + NORMAL_DELAY_SECONDS)
