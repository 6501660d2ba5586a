# Expected failure: PROMISE-46 (intermittent)
"""Exits 1 if a firewall that drops the incoming connections of both leaders delays a view without a failed member by over 2 s.

With --control, the firewall also drops their outgoing connections.
"""
import sys, tempfile
from history_support import *
from guards_support import IS_CONTROL, MAX_EXTRA_DELAY_SECONDS, UnrelatedView

NORMAL_DELAY_SECONDS = 0.25

with tempfile.TemporaryDirectory() as directory:
    cluster = NodeCluster(directory, 7100, worker_count=3, java_options="-XX:TieredStopAtLevel=1")
    cluster.install_firewall()
    with cluster:
        view = UnrelatedView(cluster)
        leaders = [cluster.find_leader(role) for role in ("coordinator", "log")]
        others = [node_id for node_id in cluster.nodes if node_id not in leaders]
        if IS_CONTROL:
            cluster.drop_packets(others, leaders)
        else:
            cluster.run_nft(f"add rule ip history faults {cluster.format_matches(others, leaders)[0]} drop")
        time.sleep(8)
        delay_seconds = view.get_max_delay_seconds()
        view.stop()
print(f"expected: a delay of at most {MAX_EXTRA_DELAY_SECONDS + NORMAL_DELAY_SECONDS} s; actual: {delay_seconds} s")
sys.exit(delay_seconds > MAX_EXTRA_DELAY_SECONDS + NORMAL_DELAY_SECONDS)
