"""Exits 1 if an INSERT reports 53200 ("not applied") and is stored, after a failover to a log server with less memory."""
import threading
from recovery_support import *
from history_support import HEAP_OPTIONS, NodeCluster

ROW_COUNT, ROW_BYTES = 50_000, 1024
INSERT = f"INSERT INTO documents SELECT n, repeat(md5(n::text), {ROW_BYTES // 32}) FROM generate_series(1, {ROW_COUNT}) n"
LARGE_HEAP = "-Xmx1000m"
FOLLOWER_HEAP = LARGE_HEAP if IS_CONTROL else "-Xmx256m"

HEAP_OPTIONS.update(log=FOLLOWER_HEAP, frontend="-Xmx1500m")
cluster = NodeCluster(tempfile.mkdtemp(), worker_count=1, java_options="-XX:TieredStopAtLevel=1")
cluster.install_firewall()
with cluster:
    # As during a rolling change of --memory, one log server has more memory than the others.
    for attempt in range(12):
        node_id = cluster.find_leader("log") if attempt else "log-0"
        if attempt and node_id == "log-0":
            break
        HEAP_OPTIONS["log"] = LARGE_HEAP if node_id == "log-0" else FOLLOWER_HEAP
        cluster.kill_nodes(node_id)
        cluster.start_node(node_id)
        require_condition(cluster.wait_until_alive(60), f"{node_id} rejoins")
    require_condition(cluster.find_leader("log") == "log-0", "log-0 leads")
    cluster.run_sql("CREATE TABLE documents (id int, body text)")
    # The leader's responses to frontend-0 are lost once the rows have arrived. It receives no new connection after that.
    mark, port = cluster.nodes["frontend-0"].group_id, cluster.nodes["log-0"].port
    cluster.run_nft(f"""add set ip history blocked {{ type mark; flags dynamic; }}
        add rule ip history faults ct mark {mark} tcp dport {port} ct original bytes > {ROW_COUNT * ROW_BYTES - 200_000} add @blocked {{ ct mark }}
        add rule ip history faults ct mark @blocked tcp sport {port} tcp flags & (psh | syn) != 0 drop""")
    outcomes = []

    def insert_rows():
        try:
            outcomes.append(cluster.run_sql(INSERT, 60))
        except psycopg.Error as error:
            outcomes.append(f"{error.sqlstate} {error}")

    def count_rows():
        return cluster.run_sql("SELECT count(*) FROM documents", frontend_index=1)[0][0]

    (thread := threading.Thread(target=insert_rows)).start()
    require_condition(wait_until(count_rows, 25) and not outcomes, f"the rows are stored and not acknowledged: {outcomes}")
    time.sleep(1)
    cluster.kill_nodes("log-0")
    thread.join()
    row_count = count_rows()
shutil.rmtree(cluster.directory)
print(f"expected: success or 40003\nactual:   {outcomes[0]}; the table has {row_count} rows")
sys.exit(not outcomes[0].startswith(("INSERT", "40003")) and row_count > 0)
