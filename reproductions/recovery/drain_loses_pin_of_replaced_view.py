"""Exits 1 if a drain returns without copying the epoch of a replaced view that a transaction block has pinned."""
from recovery_support import *
from history_support import NodeCluster

OLD_WORKERS, NEW_WORKERS = ["worker-0", "worker-1"], ["worker-2", "worker-3"]

cluster = NodeCluster(tempfile.mkdtemp(), worker_count=4, host_count=1, log_count=1, java_options="-XX:TieredStopAtLevel=1")
new_nodes = {node_id: cluster.nodes.pop(node_id) for node_id in NEW_WORKERS}
for node_id in OLD_WORKERS:
    cluster.nodes[node_id].host = "old-host"
with cluster:
    cluster.run_sql("CREATE TABLE orders (region int, amount int)")
    cluster.run_sql("INSERT INTO orders SELECT n % 10, 1 FROM generate_series(1, 100) n")
    cluster.run_sql("CREATE MATERIALIZED VIEW totals AS SELECT region, sum(amount) FROM orders GROUP BY region")
    reader = cluster.connect(1)
    reader.execute("BEGIN")
    pin_time = time.time()
    reader.execute("SELECT * FROM termflow.get_epoch('totals')")
    if not IS_CONTROL:
        cluster.run_sql("CREATE OR REPLACE MATERIALIZED VIEW totals AS SELECT region, sum(amount), count(*) FROM orders GROUP BY region")
    for node_id, node in new_nodes.items():
        cluster.nodes[node_id] = node
        cluster.start_node(node_id)
    require_condition(cluster.wait_until_alive(20), "the new workers join")
    cluster.run_sql("CALL termflow.drain('old-host')")
    cluster.kill_nodes(*OLD_WORKERS)
    pin_seconds = time.time() - pin_time
    require_condition(pin_seconds < 25, "the drain ends before the pin expires")
    try:
        result = len(reader.execute("SELECT * FROM totals").fetchall())
    except psycopg.Error as error:
        result = f"{error.sqlstate} {error}"
shutil.rmtree(cluster.directory)
print(f"expected: 10 rows, {pin_seconds:.0f} s after the pin\nactual:   {result}")
sys.exit(result != 10)
