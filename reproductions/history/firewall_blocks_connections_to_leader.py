"""Exits 1 if views stop or reset while a firewall drops only the connections that workers open to the coordinator leader, or if
leaders then alternate when every coordinator refuses some worker. With --control, the firewall drops both directions."""
import sys, tempfile
from history_support import *

cluster = NodeCluster(tempfile.mkdtemp(prefix="one-way-firewall-"), 6700, worker_count=4, host_count=4, java_options="-XX:TieredStopAtLevel=1")


def read_views():
    return {name: (term, epoch) for name, term, epoch in cluster.retry_sql("SELECT view_name, term, committed_epoch FROM termflow.views")}


def block_connections(initiators, listener):
    cluster.run_nft(f"add rule ip history faults {cluster.format_matches(initiators, [listener])[0]} drop")


try:
    cluster.install_firewall()
    cluster.__enter__()
except Exception as error:
    print("setup failed:", error)
    sys.exit(2)
try:
    cluster.run_sql("CREATE TABLE events (k integer)")
    cluster.run_sql("CREATE MATERIALIZED VIEW counts AS SELECT k, count(*) FROM events GROUP BY k")
    cluster.wait_until_alive(30)
    leader, workers, before = cluster.find_leader("coordinator"), cluster.list_nodes("worker"), read_views()
    if "--control" in sys.argv:
        cluster.drop_packets([leader], workers)
    block_connections(workers, leader)
    previous, commit_time, longest_gap, deadline = before, time.time(), 0, time.time() + 10
    while time.time() < deadline:
        current = read_views()
        longest_gap = max(longest_gap, time.time() - commit_time)
        if current != previous:
            previous, commit_time = current, time.time()
        time.sleep(0.1)
    is_reset = current["counts"][0] != before["counts"][0]
    for worker, coordinator in zip(workers, [node for node in cluster.list_nodes("coordinator") if node != leader]):
        block_connections([worker], coordinator)
    later_leaders, deadline = set(), time.time() + 8
    while time.time() < deadline:
        later_leaders.add(cluster.find_leader("coordinator"))
        time.sleep(0.1)
finally:
    cluster.__exit__()
    shutil.rmtree(cluster.directory)
print("expected: no reset, no commit gap over 4 s, and one later leader")
print(f"actual: {is_reset=} {longest_gap=:.1f} {leader=} {later_leaders=}")
sys.exit(1 if is_reset or longest_gap > 4 or len(later_leaders) != 1 else 0)
