"""Exits 1 if writes stop while the log leader reaches only its followers (P4, NODE-2).

It keeps its Raft leadership, and the coordinator, which declares it dead, cannot request a transfer.
With --control, the leader is also cut off from its followers.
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


cluster = NodeCluster(tempfile.mkdtemp(prefix="log-partition-"), 6800, worker_count=2, java_options="-XX:TieredStopAtLevel=1")
cluster.install_firewall()
with ThreadPoolExecutor() as executor, cluster:
    cluster.run_sql("CREATE TABLE events (k integer)")
    cluster.run_sql("INSERT INTO events VALUES (1)")
    leader = cluster.find_leader("log")
    connected_ids = [leader] if IS_CONTROL else cluster.list_nodes("log")
    cluster.drop_packets([leader], [node_id for node_id in cluster.list_nodes() if node_id not in connected_ids])
    measurement = executor.submit(measure_write_gap, cluster, time.time() + FAULT_SECONDS)
    time.sleep(FAULT_SECONDS)
    log_nodes = cluster.run_sql("SELECT node_id, state, is_leader FROM termflow.nodes WHERE role = 'log' ORDER BY 1")
    cluster.heal_network()
    longest_gap = measurement.result()
shutil.rmtree(cluster.directory)
print(f"expected: another log leader, and no gap between writes over {MAX_GAP_SECONDS} s")
print(f"actual: {longest_gap=:.1f} {leader=} {log_nodes=}")
sys.exit(longest_gap > MAX_GAP_SECONDS)
