"""Exits 1 if one value of 11 MB in an input view, on which each of 30 views has a slow call, ends a worker or exhausts its heap.

With --control the views have a fast call on the same value.
"""
from guards_support import *

VIEW_COUNT = 30
EXPRESSION = "octet_length(body)" if IS_CONTROL else r"body ~ '\d+ damaged'"

with Cluster("view_value_memory", 18970, workers=1, heap_options={"WORKER": ""}, arguments=["--memory", "worker=256MB"]) as cluster:
    cluster.run_sql("CREATE TABLE reports (body text)")
    cluster.run_sql("CREATE MATERIALIZED VIEW bodies AS SELECT body FROM reports")
    for index in range(VIEW_COUNT):
        cluster.run_sql(f"CREATE MATERIALIZED VIEW damaged_{index} AS SELECT {EXPRESSION} FROM bodies")

    def find_failure():
        return list_exited_nodes(cluster) or find_log_line(cluster, "worker-0", "exhausted the heap")

    cluster.run_sql("INSERT INTO reports VALUES (repeat(' the pallet arrived on time', 400000))")
    if not wait_until(lambda: find_failure() or all(cluster.run_sql(f"TABLE damaged_{index}", 2) for index in range(VIEW_COUNT)), 80):
        raise RuntimeError("the views have neither committed nor failed")
    if failure := find_failure():
        time.sleep(5)
    states = cluster.try_sql("SELECT state, count(*), max(term) FROM termflow.views GROUP BY state")
    exited_nodes = list_exited_nodes(cluster)
    print(find_log_line(cluster, "worker-0", "out of memory"))
    cluster.kill_nodes(*cluster.list_nodes())
print(f"expected: {VIEW_COUNT} views RUNNING in term 1\nactual: {states} {exited_nodes=} {failure=}")
sys.exit(bool(failure))
