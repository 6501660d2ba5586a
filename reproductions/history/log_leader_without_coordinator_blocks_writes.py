"""Exits 1 if writes fail while one log follower is down and the leader, unlike the other follower, cannot reach the coordinator."""
import sys, tempfile
from history_support import *
from recovery_support import IS_CONTROL

with tempfile.TemporaryDirectory() as directory:
    cluster = NodeCluster(directory, 7100, worker_count=1, coordinator_count=1, java_options="-XX:TieredStopAtLevel=1")
    cluster.install_firewall()
    with cluster:
        cluster.run_sql("CREATE TABLE events (k integer)")
        cluster.run_sql("INSERT INTO events VALUES (1)")
        leader = cluster.find_leader("log")
        cluster.kill_nodes(next(node for node in cluster.list_nodes("log") if node != leader))
        if not IS_CONTROL:
            cluster.drop_packets([leader], ["coordinator-0"])
        start_time = time.time()
        try:
            with cluster.connect(0) as connection:
                actual = connection.execute("INSERT INTO events VALUES (2)").statusmessage
        except psycopg.Error as error:
            actual = f"{error.sqlstate} {error}"
        print(f"expected: INSERT 0 1\nactual: {actual} after {time.time() - start_time:.1f} s")
sys.exit(actual != "INSERT 0 1")
