# Expected failure: CRASH-3
"""Exits 1 if 300 concurrent queries on a row of 15 MB end a node, or raise its resident memory 300 MiB above --memory.
With --view, they read a view instead of the table. With --small-rows, 900 queries read 8,000 rows of 1 KB."""
import resource
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from guards_support import *

QUERY_COUNT, ROW_COUNT, VALUE_BYTES = (900, 8000, 1000) if "--small-rows" in sys.argv else (300, 1, 15_000_000)
RELATION = "all_documents" if "--view" in sys.argv else "documents"
CLIENT_COUNT = 1 if IS_CONTROL else QUERY_COUNT
MAX_RESIDENT_MEBIBYTES = 1024 + 300
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
start_barrier = threading.Barrier(CLIENT_COUNT)


def get_peak_resident_mebibytes(node_id):
    return int(re.search(r"VmHWM:\s+(\d+)", open(f"/proc/{cluster.find_pid(node_id)}/status").read())[1]) >> 10


def run_query(query_index):
    start_barrier.wait()
    try:
        connections[query_index].execute(f"SELECT max(length(body)) FROM {RELATION} WHERE id <> {-query_index}")
        return "SELECT"
    except psycopg.Error as error:
        return f"ERROR {error.sqlstate}"


with Cluster("concurrent_reads", 17350, workers=1, heap_options=dict.fromkeys(HEAP_OPTIONS, ""),
             arguments=["--memory", "worker=1GB,log=1GB,frontend=1GB,coordinator=512MB"]) as cluster:
    cluster.run_sql("CREATE TABLE documents (id int, body text)")
    cluster.run_sql(f"INSERT INTO documents SELECT i, rpad(i::text, {VALUE_BYTES}, md5(i::text)) FROM generate_series(1, {ROW_COUNT}) i")
    cluster.run_sql("CREATE MATERIALIZED VIEW all_documents AS SELECT * FROM documents")
    create_read_only_role(cluster)
    connections = [connect_read_only(cluster) for _ in range(QUERY_COUNT)]
    for connection in connections:
        connection.execute("SET statement_timeout = 30000")
    unrelated_view = UnrelatedView(cluster)
    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        results = Counter(pool.map(run_query, range(QUERY_COUNT)))
    time.sleep(3)
    exited_nodes = list_exited_nodes(cluster)
    peaks = {node_id: get_peak_resident_mebibytes(node_id) for node_id in cluster.list_nodes() if node_id not in exited_nodes}
    log_lines = [find_log_line(cluster, node_id, "out of memory|OutOfMemoryError") for node_id in exited_nodes]
    delay_seconds = unrelated_view.get_max_delay_seconds()
    unrelated_view.stop()
    cluster.kill_nodes(*cluster.list_nodes())
print(f"expected: exited_nodes=[], and no peak above {MAX_RESIDENT_MEBIBYTES} MiB")
print(f"actual:   exited_nodes={exited_nodes} peak_mebibytes={peaks} results={dict(results)}")
print(f"unrelated_view_delay_seconds={delay_seconds} log_lines={log_lines}")
sys.exit(bool(exited_nodes) or max(peaks.values()) > MAX_RESIDENT_MEBIBYTES)
