"""Exits 1 if all views stop while a firewall drops the connections that any other node opens to the coordinator leader (P4, NODE-2, HANG-1).

The leader's own connections pass, so it keeps its Raft leadership. The followers have no session with it, so it must request their probes on its own connections.
With --control, the firewall admits the other coordinators.
"""
import sys, tempfile
from history_support import *

FAULT_SECONDS, MAX_GAP_SECONDS = 30, 15
IS_CONTROL = "--control" in sys.argv
cluster = NodeCluster(tempfile.mkdtemp(prefix="inbound-firewall-"), 6800, worker_count=3, java_options="-XX:TieredStopAtLevel=1")
try:
    cluster.install_firewall()
    cluster.__enter__()
    cluster.run_sql("CREATE TABLE events (k integer)")
    cluster.run_sql("CREATE MATERIALIZED VIEW counts AS SELECT k, count(*) FROM events GROUP BY k")
    cluster.wait_until_alive(30)
    leader = cluster.find_leader("coordinator")
    admitted_ids = cluster.list_nodes("coordinator") if IS_CONTROL else [leader]
    initiators = [node_id for node_id in cluster.list_nodes() if node_id not in admitted_ids]
    cluster.run_nft(f"add rule ip history faults {cluster.format_matches(initiators, [leader])[0]} drop")
    commit_time, longest_gap, deadline, errors = time.time(), 0, time.time() + FAULT_SECONDS, set()
    while time.time() < deadline:
        has_succeeded = True
        for statement in ("SELECT * FROM counts", "INSERT INTO events VALUES (1)", "FLUSH"):
            try:
                cluster.run_sql(statement, 2)
            except psycopg.Error as error:
                errors.add((statement, error.sqlstate))
                has_succeeded = False
        longest_gap = max(longest_gap, time.time() - commit_time)
        if has_succeeded:
            commit_time = time.time()
        time.sleep(0.1)
    cluster.heal_network()
    print(f"expected: another leader, and no gap over {MAX_GAP_SECONDS} s")
    print(f"actual: {longest_gap=:.1f} {leader=} later_leader={cluster.find_leader('coordinator')} {errors=}")
except Exception as error:
    print("setup failed:", error)
    sys.exit(2)
finally:
    cluster.__exit__()
    shutil.rmtree(cluster.directory)
sys.exit(longest_gap > MAX_GAP_SECONDS)
