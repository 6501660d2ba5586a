# Expected failure: HANG-1
"""Exits 1 if views stop committing or reset while the coordinator leader alone is cut off from the workers."""
import sys, tempfile
from history_support import *

IS_CONTROL = "--control" in sys.argv
OUTAGE_SECONDS = 20
cluster = NodeCluster(tempfile.mkdtemp(prefix="leader-without-workers-"), 6700, worker_count=3, java_options="-XX:TieredStopAtLevel=1")


def read_views():
    return {name: (term, epoch) for name, term, epoch in cluster.retry_sql("SELECT view_name, term, committed_epoch FROM termflow.views")}


try:
    cluster.install_firewall()
    cluster.__enter__()
except Exception as error:
    print("setup failed:", error)
    sys.exit(2)
try:
    cluster.run_sql("CREATE TABLE events (k integer)")
    for index in range(4):
        cluster.run_sql(f"CREATE MATERIALIZED VIEW counts_{index} AS SELECT k, count(*) FROM events GROUP BY k")
    cluster.run_sql("INSERT INTO events VALUES (1), (2)")
    time.sleep(5)
    leader, before = cluster.find_leader("coordinator"), read_views()
    # The control also cuts the leader off from the other nodes, which causes an election.
    cluster.drop_packets([leader], [node for node in cluster.nodes if node != leader] if IS_CONTROL else cluster.list_nodes("worker"))
    previous, commit_time, longest_gap, deadline = before, time.time(), 0, time.time() + OUTAGE_SECONDS
    while time.time() < deadline:
        current = read_views()
        longest_gap = max(longest_gap, time.time() - commit_time)
        if all(current[name][1] > previous[name][1] for name in current):
            previous, commit_time = current, time.time()
        time.sleep(0.1)
    final_leader = cluster.find_leader("coordinator")
    cluster.heal_network()
    time.sleep(4)
    reset_count = sum(term != before[name][0] for name, (term, _) in read_views().items())
finally:
    cluster.__exit__()
    shutil.rmtree(cluster.directory)
print(f"expected: no reset, and no commit gap over 4 s, since two coordinators reach all nodes during the {OUTAGE_SECONDS} s")
print(f"actual: {reset_count} of {len(before)} views reset; longest commit gap {longest_gap:.1f} s; leader {leader}, then {final_leader}")
sys.exit(1 if reset_count or longest_gap > 4 else 0)
