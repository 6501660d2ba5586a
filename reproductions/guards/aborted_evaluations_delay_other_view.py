"""Exits 1 if one row of 81 kB, on which each of 80 views has a slow call, delays another view of the worker by over 2 s.

With --control four views read the row.
"""
from guards_support import *

with Cluster("aborted_evaluations", 19030, workers=1) as cluster:
    cluster.run_sql("CREATE TABLE reports (body text)")
    for index in range(4 if IS_CONTROL else 80):
        cluster.run_sql(rf"CREATE MATERIALIZED VIEW damaged_{index} AS SELECT body ~ '(\w+\W+){{1,250}}damaged' FROM reports")
    unrelated = UnrelatedView(cluster)
    cluster.run_sql("INSERT INTO reports VALUES (repeat(' the pallet arrived on time', 3000))")
    time.sleep(8)
    delay_seconds = unrelated.get_max_delay_seconds()
    unrelated.stop()
    cluster.kill_nodes(*cluster.list_nodes())
print(f"expected: at most {MAX_EXTRA_DELAY_SECONDS} s; actual: {delay_seconds} s")
sys.exit(delay_seconds > MAX_EXTRA_DELAY_SECONDS)
