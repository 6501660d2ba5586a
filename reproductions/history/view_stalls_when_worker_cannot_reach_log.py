# Expected failure: HANG-4
"""Exits 1 if a view stops for as long as one of its workers is cut off from the log servers, although other workers could run it."""
import sys, tempfile
from history_support import *

IS_CONTROL = "--control" in sys.argv
OUTAGE_SECONDS = 60
cluster = NodeCluster(tempfile.mkdtemp(prefix="worker-without-log-"), 7100, worker_count=4, host_count=4, java_options="-XX:TieredStopAtLevel=1")

try:
    cluster.install_firewall()
    cluster.__enter__()
except Exception as error:
    print("setup failed:", error)
    sys.exit(2)
try:
    cluster.run_sql("CREATE TABLE events (k integer)")
    cluster.run_sql("CREATE MATERIALIZED VIEW total WITH (parallelism = 2) AS SELECT count(*) FROM events")
    worker = cluster.run_sql("SELECT node_id FROM termflow.tasks")[0][0]
    # The control also cuts the worker off from the other nodes, which the coordinator detects.
    cluster.drop_packets([worker], [node for node in cluster.nodes if node != worker] if IS_CONTROL else cluster.list_nodes("log"))
    cluster.run_sql("INSERT INTO events VALUES (1)")
    start = time.time()
    while (rows := cluster.retry_sql("SELECT * FROM total")) != [(1,)] and time.time() - start < OUTAGE_SECONDS:
        time.sleep(0.2)
    seconds = time.time() - start
    status = cluster.run_sql("SELECT state, term, staleness_ms, last_error FROM termflow.views")
finally:
    cluster.__exit__()
    shutil.rmtree(cluster.directory)
print(f"expected: the view leaves {worker}, and has [(1,)] within {OUTAGE_SECONDS} s")
print(f"actual: {rows} after {seconds:.1f} s; (state, term, staleness_ms, last_error): {status}")
sys.exit(0 if rows == [(1,)] else 1)
