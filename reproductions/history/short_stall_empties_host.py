"""Exits 1 if a view loses its term because all processes of a host, with or without a leader, stall for up to 1.2 s."""
import sys, tempfile
from history_support import *
from recovery_support import IS_CONTROL

PROCESS_WARM_UP_SECONDS = 10

with tempfile.TemporaryDirectory() as directory:
    with NodeCluster(directory, 7100, worker_count=9, java_options="-XX:TieredStopAtLevel=1") as cluster:
        cluster.run_sql("CREATE TABLE events (k integer)")
        for index in range(9):
            cluster.run_sql(f"CREATE MATERIALIZED VIEW totals_{index} AS SELECT k, count(*) FROM events GROUP BY k")
        time.sleep(PROCESS_WARM_UP_SECONDS)
        for stall_seconds in [] if IS_CONTROL else [0.6, 1.2]:
            for host in ("host-0", "host-1", "host-2"):
                cluster.signal_nodes(signal.SIGSTOP, *cluster.list_nodes(host=host))
                time.sleep(stall_seconds)
                cluster.signal_nodes(signal.SIGCONT, *cluster.list_nodes(host=host))
                time.sleep(2)
        resets = cluster.retry_sql("SELECT view_name, cause FROM termflow.resets")
print(f"expected: no reset; actual: {len(resets)}, such as {resets[:3]}")
sys.exit(bool(resets))
