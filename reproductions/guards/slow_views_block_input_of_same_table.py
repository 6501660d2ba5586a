"""Exits 1 if 20 views with a long call on a value of 3 MB stop a view of the same table that only calls lower() (B7, P7).

With --control, 4 views have the long call.
"""
from guards_support import *

VIEW_COUNT = 4 if IS_CONTROL else 20

with Cluster("same_table_input", 18970, workers=1, heap_options={"WORKER": ""}, arguments=["--memory", "worker=256MB"]) as cluster:
    cluster.run_sql("CREATE TABLE reports (body text) WITH (partitions = 1)")
    for index in range(VIEW_COUNT):
        cluster.run_sql(f"CREATE MATERIALIZED VIEW damaged_{index} AS SELECT body ~ '(.{{1,200}}){{5}}damaged{index}' FROM reports")
    cluster.run_sql("CREATE MATERIALIZED VIEW report_counts AS SELECT lower(left(body, 6)) AS kind, count(*) FROM reports GROUP BY 1")
    delays = []
    for expected_count in range(1, 4):
        cluster.run_sql(f"INSERT INTO reports VALUES (repeat('pallet ok{expected_count}', 300000))")
        start_time = time.time()
        is_committed = wait_until(lambda: cluster.run_sql("SELECT count FROM report_counts", 2) == [(expected_count,)], 8, 0.1)
        delays.append(round(time.time() - start_time, 1))
        if not is_committed:
            break
    cluster.kill_nodes(*cluster.list_nodes())
print(f"expected: each row within 8 s\nactual: {delays=} {is_committed=}")
sys.exit(not is_committed)
