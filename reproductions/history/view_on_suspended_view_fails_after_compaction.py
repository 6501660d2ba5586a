# Expected failure: PROMISE-7
"""Exits 1 if a view on a view with a failing row, and on that view's keyed table, cannot be created after the table's compaction."""
import sys
from harness import *

IS_CONTROL = "--control" in sys.argv

try:
    cluster = Cluster("view_on_suspended_view_fails_after_compaction", 6650, workers=3).__enter__()
except Exception as error:
    print("setup failed:", error)
    sys.exit(2)
try:
    cluster.run_sql("CREATE TABLE accounts (id integer PRIMARY KEY, divisor integer)")
    cluster.run_sql("INSERT INTO accounts SELECT id, 1 FROM generate_series(1, 5000) id")
    cluster.run_sql("CREATE MATERIALIZED VIEW ratios AS SELECT id, 100 / divisor AS ratio FROM accounts WHERE id = 1")
    cluster.run_sql("UPDATE accounts SET divisor = 0 WHERE id = 1")
    # 65,536 changes start a compaction, and the retention round every 2 s removes the changes before it.
    for _ in range(1 if IS_CONTROL else 20):
        cluster.run_sql("UPDATE accounts SET divisor = divisor + 1 WHERE id > 1")
    cluster.run_sql("FLUSH")
    time.sleep(7)
    creation = cluster.try_sql("CREATE MATERIALIZED VIEW details AS SELECT id, ratio, divisor FROM ratios JOIN accounts USING (id)")
    cluster.run_sql("UPDATE accounts SET divisor = 4 WHERE id = 1")
    wait_until(lambda: cluster.run_sql("SELECT * FROM details") == [(1, 25, 4)], 15)
    rows = cluster.try_sql("SELECT * FROM details")
finally:
    cluster.__exit__()
print("expected: CREATE MATERIALIZED VIEW, and [(1, 25, 4)] after the row is corrected")
print(f"actual: {creation}, and {rows}")
sys.exit(0 if rows == [(1, 25, 4)] else 1)
