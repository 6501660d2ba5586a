# Expected failure: HANG-3
"""Exits 1 if a view with a case-insensitive regular expression over a wide Unicode range stops an unrelated view."""
from guards_support import *

OPERATOR = "~" if IS_CONTROL else "~*"

with Cluster("regex_workers", 17350, workers=3) as cluster:
    cluster.run_sql("CREATE TABLE customers (name text)")
    unrelated_view = UnrelatedView(cluster)
    cluster.run_sql(rf"CREATE MATERIALIZED VIEW non_ascii AS SELECT name FROM customers WHERE name {OPERATOR} '[\u0080-\uFFFF]'")
    cluster.run_sql("INSERT INTO customers VALUES ('Berg'), ('Müller')")
    rows = wait_until(lambda: cluster.run_sql("SELECT name FROM non_ascii", 2), 75)
    drop_result = run_with_deadline(cluster, "DROP MATERIALIZED VIEW non_ascii", 10)
    time.sleep(10)
    spinning_workers = [node_id for node_id in cluster.list_nodes("worker") if measure_cpu_ratio(cluster, node_id) > 0.3]
    worker_states = run_with_deadline(cluster, "SELECT node_id, state FROM termflow.nodes WHERE role = 'worker' ORDER BY 1", 5)
    delay_seconds = unrelated_view.get_max_delay_seconds()
    unrelated_view.stop()
    cluster.kill_nodes(*cluster.list_nodes())
print(f"expected: rows=[('Müller',)] spinning_workers=[] unrelated_view_delay_seconds<={MAX_EXTRA_DELAY_SECONDS}")
print(f"actual:   rows={rows} spinning_workers={spinning_workers} unrelated_view_delay_seconds={delay_seconds}")
print(f"drop_result={drop_result} worker_states={worker_states}")
sys.exit(rows != [("Müller",)] or bool(spinning_workers))
