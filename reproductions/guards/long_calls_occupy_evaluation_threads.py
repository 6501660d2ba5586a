"""Exits 1 if four views with calls of about a minute delay a view whose call takes under a second by 15 s."""
from guards_support import *

with Cluster("evaluation_threads", 18940, workers=1) as cluster:
    for table, view_count in (("reports", 3 if IS_CONTROL else 4), ("notes", 1)):
        cluster.run_sql(f"CREATE TABLE {table} (body text)")
        for index in range(view_count):
            cluster.run_sql(rf"CREATE MATERIALIZED VIEW {table}_{index} AS SELECT body ~ '(\w+\W+){{1,250}}damaged' FROM {table}")
    cluster.run_sql("INSERT INTO reports VALUES (repeat(' the pallet arrived on time', 500000))")
    wait_until(lambda: cluster.run_sql("SELECT min(staleness_ms) > 3000 FROM termflow.views WHERE view_name LIKE 'reports%'")[0][0], 30)
    cluster.run_sql("INSERT INTO notes VALUES (repeat(' the pallet arrived on time', 3000))")
    rows = wait_until(lambda: cluster.run_sql("SELECT * FROM notes_0"), 15)
    cluster.kill_nodes(*cluster.list_nodes())
print(f"expected: [(False,)]; actual: {rows}")
sys.exit(not rows)
