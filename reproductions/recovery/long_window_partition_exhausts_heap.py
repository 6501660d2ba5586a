"""Exits 1 if window functions over one partition of 1 million narrow rows exhaust the heap of a worker of 128 MB (MEM-3).

With --control each partition has 1,000 rows.
"""
from guards_support import *

ROW_COUNT = 1_000_000

with Cluster("long_partition", 18990, workers=1, heap_options={"WORKER": ""}, arguments=["--memory", "worker=128MB"]) as cluster:
    cluster.run_sql("CREATE TABLE readings (id int, sensor_id int, amount float8)")
    for start in range(0, ROW_COUNT, 200_000):
        cluster.run_sql(f"INSERT INTO readings SELECT n, n / {1000 if IS_CONTROL else ROW_COUNT}, n FROM generate_series({start}, {start + 199_999}) n")
    threading.Thread(daemon=True, target=cluster.try_sql, args=[
        "CREATE MATERIALIZED VIEW totals WITH (parallelism = 1) AS SELECT sum(total + peak) FROM (SELECT sum(amount) OVER w AS total, "
        "max(amount) OVER w AS peak FROM readings WINDOW w AS (PARTITION BY sensor_id ORDER BY id)) AS running", 120]).start()

    def find_failure():
        return list_exited_nodes(cluster) or find_log_line(cluster, "worker-0", "task 0 failed")

    if not wait_until(lambda: find_failure() or (cluster.run_sql("SELECT * FROM totals", 2) and cluster.run_sql("FLUSH", 2)), 120):
        raise RuntimeError("the view has neither committed nor failed")
    cluster.try_sql("INSERT INTO readings VALUES (-1, 0, 1)")
    wait_until(lambda: find_failure() or cluster.run_sql("FLUSH", 2), 60)
    failure = find_failure()
    cluster.kill_nodes(*cluster.list_nodes())
print(f"expected: no failure\nactual: {failure=}")
sys.exit(bool(failure))
