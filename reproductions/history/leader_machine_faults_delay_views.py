"""Exits 1 if a slow link of either leader's machine, or the loss of both machines' leaders, resets another view or delays it by over 2 s.

Six machines run 14 nodes, under a bulk load that saturates the slow link.
"""
import sys, tempfile
from history_support import *
from guards_support import IS_CONTROL, MAX_EXTRA_DELAY_SECONDS, UnrelatedView

MAX_DELAY_SECONDS = MAX_EXTRA_DELAY_SECONDS + 0.25
SERVICE_HOSTS = ["host-0", "host-1", "host-2"]


def write_bulk_rows(cluster, view):
    while not view.is_stopped:
        try:
            with cluster.connect(1) as connection, connection.cursor().copy("COPY bulk FROM STDIN") as copy:
                copy.write(os.urandom(100_000).hex("\n", 100) + "\n")
        except psycopg.Error as error:
            print(f"a bulk write failed with {error.sqlstate}")
        time.sleep(0.05)


with tempfile.TemporaryDirectory() as directory:
    cluster = NodeCluster(directory, 7100, worker_count=6, host_count=6, java_options="-XX:TieredStopAtLevel=1")
    cluster.install_firewall()
    with cluster:
        for host in SERVICE_HOSTS:
            cluster.run_sql(f"CALL termflow.drain('{host}')")
        view, delays = UnrelatedView(cluster), []
        for host in SERVICE_HOSTS:
            cluster.run_sql(f"CALL termflow.undrain('{host}')")
        cluster.run_sql("CREATE TABLE bulk (line text)")
        for _ in range(2):
            threading.Thread(target=write_bulk_rows, args=(cluster, view), daemon=True).start()
        for slow_role in ["coordinator", "log", None] * 2:
            view.reset_delay()
            if slow_role and not IS_CONTROL:
                node_ids = cluster.list_nodes(host=cluster.nodes[cluster.find_leader(slow_role)].host)
                cluster.limit_bandwidth([node_id for node_id in node_ids if not node_id.startswith("frontend")], 10, 500_000)
            elif not IS_CONTROL:
                leaders = [cluster.find_leader(role) for role in ("coordinator", "log")]
                cluster.drop_packets(leaders, [node_id for node_id in cluster.nodes if node_id not in leaders])
            time.sleep(3.5)
            cluster.heal_network()
            time.sleep(3)
            delays.append(view.get_max_delay_seconds())
        term = view.get_term()
        view.stop()
print(f"expected: term 1, and delays of at most {MAX_DELAY_SECONDS} s; actual: term {term}, and {delays}")
sys.exit(term != 1 or max(delays) > MAX_DELAY_SECONDS)
