# Expected failure: WRONG-8
"""Exits 1 if CREATE OR REPLACE MATERIALIZED VIEW silently reverts ALTER and CREATE INDEX statements that were acknowledged while it ran."""
import threading
from recovery_support import *

REPLACE = "CREATE OR REPLACE MATERIALIZED VIEW totals AS SELECT region, sum(amount) AS total, count(*) AS order_count FROM orders GROUP BY region"
CHANGES = {
    "on_error": "ALTER MATERIALIZED VIEW shares SET (on_error = 'skip')",
    "index": "CREATE INDEX shares_by_share ON shares (share)",
    "rename": "ALTER MATERIALIZED VIEW shares RENAME COLUMN share TO ratio",
}

with Cluster("replacement_reverts_ddl", 17480, workers=3) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE orders (region int, amount int)")
    connection.execute("INSERT INTO orders SELECT n % 10, 1 FROM generate_series(1, 100) n")
    connection.execute("CREATE MATERIALIZED VIEW regions AS SELECT DISTINCT region FROM orders")
    connection.execute("CREATE MATERIALIZED VIEW totals AS SELECT region, sum(amount) AS total FROM orders GROUP BY region")
    connection.execute("CREATE MATERIALIZED VIEW shares AS SELECT region, 1000 / total AS share FROM totals JOIN regions USING (region)")
    # The hold stands in for a long catch-up: the copy of shares waits for its other input.
    connection.execute("CALL termflow.hold_channels('regions', 100)")
    replacement = threading.Thread(target=lambda: print("CREATE OR REPLACE:", cluster.try_sql(REPLACE, 120)))

    def apply_changes():
        """Returns the names of the acknowledged changes."""
        return {name for name, statement in CHANGES.items() if not cluster.try_sql(statement, 10).startswith("ERROR")}

    replacement.start()
    wait_until(lambda: get_view_status(cluster, "shares (replacement)"), 15)
    acknowledged = set() if IS_CONTROL else apply_changes()
    connection.execute("CALL termflow.release_channels('regions')")
    replacement.join()
    if IS_CONTROL:
        acknowledged = apply_changes()
    connection.execute("INSERT INTO orders VALUES (77, 0)")
    connection.execute("FLUSH")
    is_in_effect = {
        "on_error": get_view_status(cluster, "shares")[0] == "RUNNING",
        "index": ("shares_by_share",) in cluster.run_sql("SELECT indexname FROM pg_indexes"),
        "rename": isinstance(cluster.try_sql("SELECT ratio FROM shares"), list),
    }
reverted = sorted(name for name in acknowledged if not is_in_effect[name])
print(f"acknowledged: {sorted(acknowledged)}\nexpected: none is reverted\nactual:   reverted {reverted}")
sys.exit(len(reverted) > 0)
