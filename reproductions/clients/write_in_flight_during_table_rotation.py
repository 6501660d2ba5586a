"""Exits 1 if an INSERT that a paused log server delays is acknowledged, although its table was renamed and dropped meanwhile."""
import sys
from concurrent.futures import ThreadPoolExecutor
from harness import *
from clients_support import *

with exit_on_setup_failure(), Cluster("write_in_flight", 17640, workers=1, coordinators=3) as cluster, ThreadPoolExecutor(1) as pool:
    cluster.run_sql("CREATE TABLE events (id int); INSERT INTO events VALUES (0)")
    cluster.signal_node("log-0", signal.SIGSTOP)
    insertion = pool.submit(cluster.try_sql, "INSERT INTO events VALUES (1)")
    time.sleep(1)
    if not IS_CONTROL:
        cluster.run_sql("ALTER TABLE events RENAME TO old_events; CREATE TABLE events (id int); DROP TABLE old_events")
    cluster.signal_node("log-0", signal.SIGCONT)
    outcome, actual = insertion.result(), cluster.run_sql("SELECT id FROM events WHERE id = 1")
print(f"expected: an error, or the row; actual: {outcome}, rows={actual}")
sys.exit(outcome == "INSERT 0 1" and not actual)
