"""Exits 1 if views whose slow calls each fit a worker's heap exhaust it together, because preempted evaluations retain their values.

With --control each view has its own table, and four of them receive the row at a time.
"""
from guards_support import *

VIEW_COUNT = 30
RUNNING_EVALUATION_COUNT = 4

with Cluster("time_slice_memory", 18970, workers=1, heap_options={"WORKER": ""}, arguments=["--memory", "worker=256MB"]) as cluster:
    tables = [f"reports_{index if IS_CONTROL else 0}" for index in range(VIEW_COUNT)]
    for index, table in enumerate(tables):
        cluster.run_sql(f"CREATE TABLE IF NOT EXISTS {table} (body text, repeat_count int)")
        cluster.run_sql(rf"CREATE MATERIALIZED VIEW damaged_{index} AS SELECT repeat(body, repeat_count) ~ '\d+ damaged' FROM {table}")

    def find_failure():
        return list_exited_nodes(cluster) or find_log_line(cluster, "worker-0", "exhausted the heap")

    def has_results(view_count):
        return all(cluster.run_sql(f"TABLE damaged_{index}", 2) for index in range(view_count))

    for index, table in enumerate(dict.fromkeys(tables)):
        cluster.run_sql(f"INSERT INTO {table} VALUES (' the pallet arrived on time', 550000)")
        if (index + 1) % RUNNING_EVALUATION_COUNT == 0:
            wait_until(lambda: find_failure() or has_results(index + 1), 30)
    if not wait_until(lambda: find_failure() or has_results(VIEW_COUNT), 80):
        raise RuntimeError("the views have neither committed nor failed")
    if failure := find_failure():
        time.sleep(10)
    states = cluster.try_sql("SELECT state, count(*), max(term) FROM termflow.views GROUP BY state")
    exited_nodes = list_exited_nodes(cluster)
    cluster.kill_nodes(*cluster.list_nodes())
print(f"expected: {VIEW_COUNT} views RUNNING in term 1\nactual: {states} {exited_nodes=} {failure=}")
sys.exit(bool(failure))
