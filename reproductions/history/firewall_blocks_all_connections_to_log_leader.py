"""Exits 1 if writes stop while a firewall drops the connections that other nodes open to the log leader (P4, NODE-2).

The leader's own connections pass, so it keeps its Raft leadership and its session with the coordinator.
With --control, the firewall blocks only the frontends, in both directions.
"""
import sys, tempfile
from concurrent.futures import ThreadPoolExecutor
from recovery_support import IS_CONTROL
from history_support import *

FAULT_SECONDS, MAX_GAP_SECONDS = 25, 15


def measure_write_gap(cluster, deadline):
    """Returns the longest interval without an acknowledged INSERT."""
    commit_time, longest_gap = time.time(), 0
    while time.time() < deadline:
        try:
            cluster.run_sql("INSERT INTO events VALUES (1)", 2)
            longest_gap, commit_time = max(longest_gap, time.time() - commit_time), time.time()
        except psycopg.Error as error:
            print(error.sqlstate, error)
        time.sleep(0.1)
    return max(longest_gap, time.time() - commit_time)


cluster = NodeCluster(tempfile.mkdtemp(prefix="log-firewall-"), 6800, worker_count=2, java_options="-XX:TieredStopAtLevel=1")
cluster.install_firewall()
with ThreadPoolExecutor() as executor, cluster:
    cluster.run_sql("CREATE TABLE events (k integer)")
    cluster.run_sql("INSERT INTO events VALUES (1)")
    leader = cluster.find_leader("log")
    if IS_CONTROL:
        cluster.drop_packets(cluster.list_nodes("frontend"), [leader])
    else:
        initiators = [node_id for node_id in cluster.list_nodes() if node_id != leader]
        cluster.run_nft(f"add rule ip history faults {cluster.format_matches(initiators, [leader])[0]} drop")
    measurement = executor.submit(measure_write_gap, cluster, time.time() + FAULT_SECONDS)
    time.sleep(FAULT_SECONDS)
    later_leader = cluster.find_leader("log")
    states = {state for state, in cluster.run_sql("SELECT state FROM termflow.nodes")}
    cluster.heal_network()
    longest_gap = measurement.result()
shutil.rmtree(cluster.directory)
print(f"expected: another log leader, and no gap between writes over {MAX_GAP_SECONDS} s")
print(f"actual: {longest_gap=:.1f} {leader=} {later_leader=} {states=}")
sys.exit(longest_gap > MAX_GAP_SECONDS)
