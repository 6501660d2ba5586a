"""Exits 1 if a view stops for as long as its machine, which also has a log follower, is cut off from the other log servers."""
import sys, tempfile
from history_support import *

IS_CONTROL = "--control" in sys.argv
OUTAGE_SECONDS = 40
cluster = NodeCluster(tempfile.mkdtemp(prefix="isolated-follower-"), 7100, worker_count=3, host_count=3, coordinator_count=1,
                      java_options="-XX:TieredStopAtLevel=1")
try:
    cluster.install_firewall()
    cluster.__enter__()
except Exception as error:
    print("setup failed:", error)
    sys.exit(2)
try:
    cluster.run_sql("CREATE TABLE events (k integer)")
    cluster.run_sql("CREATE MATERIALIZED VIEW total WITH (parallelism = 3) AS SELECT count(*) FROM events")
    leader = cluster.find_leader("log")
    follower = next(node for node in cluster.list_nodes("log") if node != leader)
    worker = cluster.list_nodes("worker", cluster.nodes[follower].host)[0]
    other_servers = [node for node in cluster.list_nodes("log") if node != follower]
    cluster.drop_packets([worker, follower], other_servers)
    if IS_CONTROL:  # The worker then reaches no log server, which the coordinator detects.
        cluster.drop_packets([worker], [follower])
    for _ in range(8):
        cluster.retry_sql("INSERT INTO events VALUES (1)")
    expected = cluster.retry_sql("SELECT count(*) FROM events")
    start = time.time()
    while (rows := cluster.retry_sql("SELECT * FROM total")) != expected and time.time() - start < OUTAGE_SECONDS:
        time.sleep(0.2)
    seconds = time.time() - start
    status = cluster.run_sql("SELECT state, term, staleness_ms, last_error FROM termflow.views")
    node_states = cluster.run_sql(f"SELECT node_id, state FROM termflow.nodes WHERE node_id IN ('{worker}', '{follower}')")
finally:
    cluster.__exit__()
    shutil.rmtree(cluster.directory)
print(f"expected: the view leaves {worker}, and has {expected} within {OUTAGE_SECONDS} s")
print(f"actual: {rows} after {seconds:.1f} s; (state, term, staleness_ms, last_error): {status}; {node_states}")
sys.exit(0 if rows == expected else 1)
