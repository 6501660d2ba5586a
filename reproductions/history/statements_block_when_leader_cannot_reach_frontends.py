# Expected failure: HANG-4
"""Exits 1 if reads or writes stop while the coordinator leader, or the log leader, alone is cut off from the frontends."""
import sys, tempfile
from history_support import *

IS_CONTROL = "--control" in sys.argv
OUTAGE_SECONDS = 15
cluster = NodeCluster(tempfile.mkdtemp(prefix="leader-without-frontends-"), 6900, worker_count=3, java_options="-XX:TieredStopAtLevel=1")


def measure_outage(role, statement):
    """Returns the seconds from the cut until statement has succeeded, or None if it has not within OUTAGE_SECONDS."""
    leader, finished = cluster.find_leader(role), threading.Event()
    # The control also cuts the leader off from the other nodes, which causes an election.
    cluster.drop_packets([leader], [node for node in cluster.nodes if node != leader] if IS_CONTROL else cluster.list_nodes("frontend"))
    start = time.time()
    thread = threading.Thread(target=lambda: (cluster.retry_sql(statement, 60), finished.set()))
    thread.start()
    seconds = round(time.time() - start, 1) if finished.wait(OUTAGE_SECONDS) else None
    cluster.heal_network()
    thread.join()
    cluster.wait_until_alive(60)
    return seconds


try:
    cluster.install_firewall()
    cluster.__enter__()
except Exception as error:
    print("setup failed:", error)
    sys.exit(2)
try:
    cluster.run_sql("CREATE TABLE events (k integer)")
    cluster.run_sql("CREATE MATERIALIZED VIEW counts AS SELECT k, count(*) FROM events GROUP BY k")
    cluster.run_sql("INSERT INTO events VALUES (1)")
    time.sleep(3)
    read_seconds = measure_outage("coordinator", "SELECT * FROM counts")
    write_seconds = measure_outage("log", "INSERT INTO events VALUES (2)")
finally:
    cluster.__exit__()
    shutil.rmtree(cluster.directory)
print(f"expected: both statements succeed within {OUTAGE_SECONDS} s, since two members of each group reach all nodes")
print(f"actual: seconds until the read succeeded: {read_seconds}; until the write succeeded: {write_seconds}")
sys.exit(1 if None in (read_seconds, write_seconds) else 0)
