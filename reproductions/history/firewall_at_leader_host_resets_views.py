"""Exits 1 if views on other hosts reset when a firewall drops the incoming connections of the coordinator leader's host (P4, NODE-1).

The leader's own probes pass, so it does not defer failures, and it declares the other hosts' workers dead before its handover.
With --control, the firewall also drops the host's outgoing connections.
"""
import sys, tempfile
from recovery_support import IS_CONTROL, require_condition
from history_support import *

FAULT_SECONDS, VIEW_COUNT = 8, 6
TERM_QUERY = "SELECT view_name, term FROM termflow.views"
cluster = NodeCluster(tempfile.mkdtemp(prefix="host-firewall-"), 6800, worker_count=3, java_options="-XX:TieredStopAtLevel=1")
cluster.install_firewall()
with cluster:
    cluster.run_sql("CREATE TABLE events (k integer)")
    for index in range(VIEW_COUNT):
        cluster.run_sql(f"CREATE MATERIALIZED VIEW counts_{index} WITH (parallelism = 1) AS SELECT k, count(*) FROM events GROUP BY k")
    time.sleep(12)  # A new process has a longer failure timeout.
    leader = cluster.find_leader("coordinator")
    local_ids = cluster.list_nodes(host=cluster.nodes[leader].host)
    remote_ids = [node_id for node_id in cluster.list_nodes() if node_id not in local_ids]
    remote_views = [view_name for view_name, node_id in cluster.run_sql("SELECT view_name, node_id FROM termflow.tasks") if node_id in remote_ids]
    require_condition(remote_views, "a view runs on another host")
    terms = dict(cluster.run_sql(TERM_QUERY))
    if IS_CONTROL:
        cluster.drop_packets(remote_ids, local_ids)
    else:
        cluster.run_nft(f"add rule ip history faults {cluster.format_matches(remote_ids, local_ids)[0]} drop")
    time.sleep(FAULT_SECONDS)
    cluster.heal_network()
    later_terms = dict(cluster.retry_sql(TERM_QUERY))
with open(f"{cluster.directory}/logs/{leader}.log") as log_file:
    print("".join(line for line in log_file if "worker" in line and ("is dead" in line or "transferring" in line)), end="")
shutil.rmtree(cluster.directory)
reset_views = sorted(view_name for view_name in remote_views if later_terms[view_name] != terms[view_name])
print(f"expected: none of the {len(remote_views)} views on other hosts resets\nactual: {reset_views=}")
sys.exit(bool(reset_views))
