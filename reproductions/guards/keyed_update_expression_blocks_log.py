# Expected failure: HANG-2
"""Exits 1 if the expression of a one-row UPDATE runs on the log server's event loop, and so delays an unrelated view.
With --regex, the expression is a case-insensitive regular expression that never finishes."""
from guards_support import *

if "--regex" in sys.argv:
    CONDITION = r"body ~* '[\u0080-\uFFFF]'"
else:
    CONDITION = "body LIKE '%" + "a" * 10_000 + "b'"
# A range on the key makes the statement a scan, which runs on another thread.
KEY_CONDITION = "id BETWEEN 0 AND 1" if IS_CONTROL else "id = 1"

with Cluster("keyed_update_loop", 17350, workers=2, log_servers=3) as cluster:
    cluster.run_sql("CREATE TABLE notes (id int PRIMARY KEY, body text, is_flagged boolean)")
    cluster.run_sql("INSERT INTO notes VALUES (1, repeat('a', 1000000), false)")
    unrelated_view = UnrelatedView(cluster)
    start_time = time.time()
    result = run_with_deadline(cluster, f"UPDATE notes SET is_flagged = true WHERE {KEY_CONDITION} AND {CONDITION}", 5, 60)
    duration_seconds = time.time() - start_time
    wait_until(unrelated_view.is_current, 30)
    delay_seconds = unrelated_view.get_max_delay_seconds()
    spinning_nodes = [node_id for node_id in cluster.list_nodes("log") if measure_cpu_ratio(cluster, node_id) > 0.3]
    unrelated_view.stop()
    cluster.kill_nodes(*cluster.list_nodes())
print(f"expected: unrelated_view_delay_seconds<={MAX_EXTRA_DELAY_SECONDS}")
print(f"actual:   unrelated_view_delay_seconds={delay_seconds} spinning_nodes={spinning_nodes} result={result} after {duration_seconds:.1f} s")
sys.exit(delay_seconds > MAX_EXTRA_DELAY_SECONDS)
