"""Exits 1 if four long calls, each of which allocates over an eighth of the heap, delay a call of under a second by 15 s."""
from guards_support import *

with Cluster("large_evaluations", 18980, workers=1, heap_options={"WORKER": ""}, arguments=["--memory", "worker=512MB"]) as cluster:
    for table, view_count in (("reports", 3 if IS_CONTROL else 4), ("notes", 1)):
        cluster.run_sql(f"CREATE TABLE {table} (body text, repeat_count int)")
        for index in range(view_count):
            cluster.run_sql(rf"""CREATE MATERIALIZED VIEW {table}_{index} AS
                SELECT {"reverse(" * 10}repeat(body, repeat_count){")" * 10} ~ '(\w+\W+){{1,250}}damaged' FROM {table}""")
    cluster.run_sql("INSERT INTO reports VALUES (' a', 2000000)")
    wait_until(lambda: cluster.run_sql("SELECT min(staleness_ms) > 3000 FROM termflow.views WHERE view_name LIKE 'reports%'")[0][0], 30)
    cluster.run_sql("INSERT INTO notes VALUES (' the pallet arrived on time', 3000)")
    rows = wait_until(lambda: cluster.run_sql("SELECT * FROM notes_0"), 15)
    cluster.kill_nodes(*cluster.list_nodes())
print(f"expected: [(False,)]; actual: {rows}")
sys.exit(not rows)
