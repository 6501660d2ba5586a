"""Exits 1 if 20 views with a long match on a value of 3 MB stop a later view of the same table whose match is short (B7, P7).

With --control, 4 views have the long match.
"""
from guards_support import *

with Cluster("fast_pattern_input", 18970, workers=1, heap_options={"WORKER": ""}, arguments=["--memory", "worker=256MB"]) as cluster:
    cluster.run_sql("CREATE TABLE reports (kind int, body text) WITH (partitions = 1)")
    for index in range(4 if IS_CONTROL else 20):
        cluster.run_sql(f"CREATE MATERIALIZED VIEW damaged_{index} AS SELECT body ~ '(.{{1,200}}){{5}}damaged{index}' FROM reports")
    cluster.run_sql("CREATE MATERIALIZED VIEW pallets AS SELECT body ~ '^pallet' FROM reports WHERE kind = 2")
    for kind in (1, 2):
        cluster.run_sql(f"INSERT INTO reports VALUES ({kind}, repeat('pallet ok{kind}', 300000))")
        time.sleep(2)
    is_committed = wait_until(lambda: cluster.run_sql("TABLE pallets", 2), 6, 0.1)
    cluster.kill_nodes(*cluster.list_nodes())
print(f"expected: the row within 8 s\nactual: {is_committed=}")
sys.exit(not is_committed)
