# Expected failure: HANG-1
"""Exits 1 if views reset after a partition between two of three coordinators and all other nodes."""
import sys, tempfile
from history_support import *

IS_CONTROL = "--control" in sys.argv
OUTAGE_SECONDS = 20
cluster = NodeCluster(tempfile.mkdtemp(prefix="isolated-coordinators-"), 6800, worker_count=3, java_options="-XX:TieredStopAtLevel=1")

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
    terms = dict(cluster.retry_sql("SELECT view_name, term FROM termflow.views"))
    leader = cluster.find_leader("coordinator")
    isolated = [leader, next(node for node in cluster.list_nodes("coordinator") if node != leader)]
    # The control also separates the two coordinators from each other, so that there is no leader.
    cluster.drop_packets(isolated, [node for node in cluster.nodes if IS_CONTROL or node not in isolated])
    time.sleep(OUTAGE_SECONDS)
    cluster.heal_network()
    cluster.wait_until_alive(60)
    cluster.retry_sql("FLUSH")
    changed_count = sum(term != terms[name] for name, term in cluster.retry_sql("SELECT view_name, term FROM termflow.views"))
    causes = cluster.retry_sql("SELECT DISTINCT cause FROM termflow.resets")
finally:
    cluster.__exit__()
    shutil.rmtree(cluster.directory)
print(f"expected: every view waits for {OUTAGE_SECONDS} s, and continues in its term")
print(f"actual: {changed_count} of {len(terms)} views have a new term; causes: {causes}")
sys.exit(1 if changed_count else 0)
