"""Exits 1 if a view resets because its host cannot reach that of the coordinator leader, although a third host reaches both."""
import sys, tempfile
from history_support import *
from recovery_support import IS_CONTROL

PROCESS_WARM_UP_SECONDS = 10

with tempfile.TemporaryDirectory() as directory:
    cluster = NodeCluster(directory, 7100, worker_count=3, java_options="-XX:TieredStopAtLevel=1")
    cluster.install_firewall()
    with cluster:
        cluster.run_sql("CREATE TABLE events (k integer)")
        for index in range(6):
            cluster.run_sql(f"CREATE MATERIALIZED VIEW totals_{index} WITH (parallelism = 1) AS SELECT k, count(*) FROM events GROUP BY k")
        time.sleep(PROCESS_WARM_UP_SECONDS)
        for _ in range(0 if IS_CONTROL else 2):
            leader_host, log_host = (cluster.nodes[cluster.find_leader(role)].host for role in ("coordinator", "log"))
            other_host = next(host for host in (log_host, "host-0", "host-1") if host != leader_host)
            cluster.drop_packets(cluster.list_nodes(host=leader_host), cluster.list_nodes(host=other_host))
            time.sleep(6)
            cluster.heal_network()
            time.sleep(3)
            cluster.wait_until_alive(30)
        resets = cluster.retry_sql("SELECT view_name, cause FROM termflow.resets")
print(f"expected: no reset; actual: {resets}")
sys.exit(bool(resets))
