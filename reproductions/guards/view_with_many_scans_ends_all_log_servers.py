# Expected failure: CRASH-2
"""Exits 1 if one row of 10 MB ends log servers, because one view reads its table through 100 different filters.
With --small-rows, the view has 600 filters, and the statement writes 2,000 rows of 1 KB."""
from guards_support import *

BRANCH_COUNT, ROW_COUNT, VALUE_BYTES = (600, 2000, 1000) if "--small-rows" in sys.argv else (100, 1, 10_000_000)
if IS_CONTROL:
    BRANCH_COUNT = 2
QUERY = " UNION ALL ".join(f"SELECT {index} AS rule_id, length(body) AS size FROM documents WHERE priority > {index}"
                           for index in range(BRANCH_COUNT))

with Cluster("many_scans", 17350, workers=2, log_servers=3) as cluster:
    cluster.run_sql("CREATE TABLE documents (priority int, body text)")
    cluster.run_sql(f"CREATE MATERIALIZED VIEW sizes AS SELECT rule_id, sum(size) FROM ({QUERY}) matches GROUP BY rule_id")
    unrelated_view = UnrelatedView(cluster)
    cluster.run_sql(f"INSERT INTO documents SELECT 1000, rpad(i::text, {VALUE_BYTES}, md5(i::text)) FROM generate_series(1, {ROW_COUNT}) i")
    flush_result = run_with_deadline(cluster, "FLUSH", 45)
    exited_nodes = list_exited_nodes(cluster)
    log_lines = {node_id: find_log_line(cluster, node_id, "OutOfMemoryError") for node_id in exited_nodes}
    exited_again = []
    if exited_nodes:
        for node_id in exited_nodes:
            cluster.start_node(node_id)
        time.sleep(30)
        exited_again = list_exited_nodes(cluster)
    delay_seconds = unrelated_view.get_max_delay_seconds()
    view_states = run_with_deadline(cluster, "SELECT view_name, state, term, left(last_error, 100) FROM termflow.views")
    unrelated_view.stop()
    cluster.kill_nodes(*cluster.list_nodes())
print("expected: exited_nodes=[]")
print(f"actual:   exited_nodes={exited_nodes} exited_again_after_restart={exited_again} flush_result={flush_result}")
print(f"unrelated_view_delay_seconds={delay_seconds} view_states={view_states} log_lines={log_lines}")
sys.exit(bool(exited_nodes))
