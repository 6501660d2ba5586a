# Expected failure: HANG-13
"""Exits 1 if planning a short statement outlasts statement_timeout by 10 s, or ends the frontend."""
from guards_support import *

WINDOW_COUNT, ROLLUP_DEPTH = (4, 4) if IS_CONTROL else (24, 26)
WINDOWS = ", ".join(f"sum(amount) OVER (PARTITION BY key_{index}) AS total_{index}" for index in range(WINDOW_COUNT))
rollups = "SELECT key_0, amount FROM sales"
for _ in range(ROLLUP_DEPTH):
    rollups = f"SELECT key_0, sum(amount) AS amount FROM ({rollups}) input GROUP BY ROLLUP (key_0)"
STATEMENTS = {"window aggregates": f"EXPLAIN CREATE MATERIALIZED VIEW totals AS SELECT {WINDOWS} FROM sales", "nested ROLLUP": rollups}

print("expected: each statement returns rows or an error within 12 s, and exited_nodes=[]")
has_failed = False
for name, statement in STATEMENTS.items():
    with Cluster("planning_timeout", 17350, workers=1) as cluster:
        cluster.run_sql(f"CREATE TABLE sales (amount int, {', '.join(f'key_{index} int' for index in range(WINDOW_COUNT))})")
        unrelated_view = UnrelatedView(cluster)
        start_time = time.time()
        result = run_with_deadline(cluster, statement, 2, 70)
        duration_seconds = time.time() - start_time
        time.sleep(1)
        exited_nodes = list_exited_nodes(cluster)
        print(f"actual:   {name}: duration_seconds={duration_seconds:.1f} exited_nodes={exited_nodes} "
              f"unrelated_view_delay_seconds={unrelated_view.get_max_delay_seconds()} result={str(result)[:90]!r}")
        has_failed |= duration_seconds > 12 or bool(exited_nodes)
        unrelated_view.stop()
        cluster.kill_nodes(*cluster.list_nodes())
sys.exit(has_failed)
