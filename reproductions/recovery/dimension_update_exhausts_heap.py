"""Exits 1 if the update of one dimension row, which changes every row of a spilled join, exhausts the worker's heap.

With --control the join has 20 dimension rows, and each is updated in its own epoch.
"""
from guards_support import *

ROW_COUNT, DIMENSION_COUNT = 3_000_000, 20 if IS_CONTROL else 1

with Cluster("dimension_update", 18990, workers=1, heap_options={"WORKER": ""}, arguments=["--memory", "worker=128MB"]) as cluster:
    cluster.run_sql("CREATE TABLE shipments (id int, carrier_id int)")
    cluster.run_sql("CREATE TABLE carriers (carrier_id int PRIMARY KEY, rate int)")
    cluster.run_sql(f"INSERT INTO carriers SELECT n, 1 FROM generate_series(0, {DIMENSION_COUNT - 1}) n")
    for start in range(0, ROW_COUNT, 200_000):
        cluster.run_sql(f"INSERT INTO shipments SELECT n, n / {ROW_COUNT // DIMENSION_COUNT} FROM generate_series({start}, {start + 199_999}) n")
    cluster.run_sql("CREATE MATERIALIZED VIEW rates WITH (parallelism = 1) AS SELECT id, rate FROM shipments JOIN carriers USING (carrier_id)", 120)

    def find_failure():
        return list_exited_nodes(cluster) or find_log_line(cluster, "worker-0", "task 0 failed")

    for carrier_id in range(DIMENSION_COUNT):
        cluster.run_sql(f"UPDATE carriers SET rate = 2 WHERE carrier_id = {carrier_id}")
        if not wait_until(lambda: find_failure() or cluster.run_sql("FLUSH", 2), 180):
            raise RuntimeError("the view has neither committed nor failed")
    status = cluster.try_sql("SELECT state, term, state_bytes, last_error FROM termflow.views")
    failure = find_failure()
    cluster.kill_nodes(*cluster.list_nodes())
print(f"expected: RUNNING in term 1\nactual: {status} {failure=}")
sys.exit(bool(failure))
