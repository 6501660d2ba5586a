"""Exits 1 if a view loses its term because two of its live workers cannot reach each other for 1.5 s, which 1c89524 survived."""
import sys, tempfile
from history_support import *
from recovery_support import IS_CONTROL

OUTAGE_SECONDS = 0.1 if IS_CONTROL else 1.5
TERM_QUERY = "SELECT term FROM termflow.views"

with tempfile.TemporaryDirectory() as directory:
    cluster = NodeCluster(directory, 7100, worker_count=4, host_count=4, log_count=1, coordinator_count=1, java_options="-XX:TieredStopAtLevel=1")
    cluster.install_firewall()
    with cluster:
        cluster.run_sql("CREATE TABLE events (k integer)")
        cluster.run_sql("CREATE MATERIALIZED VIEW totals WITH (parallelism = 2) AS SELECT k, count(*) FROM events GROUP BY k")
        expected = cluster.run_sql(TERM_QUERY)
        for _ in range(5):
            first, second = (row[0] for row in cluster.run_sql("SELECT node_id FROM termflow.tasks"))
            time.sleep(3)
            cluster.drop_packets([first], [second])
            cluster.run_sql("INSERT INTO events SELECT generate_series(1, 100)")
            time.sleep(OUTAGE_SECONDS)
            cluster.heal_network()
            cluster.run_sql("FLUSH")
        actual = cluster.run_sql(TERM_QUERY)
        print(f"expected: term {expected}; actual: {actual}", cluster.run_sql("SELECT term, cause FROM termflow.resets"))
sys.exit(actual != expected)
