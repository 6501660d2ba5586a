# Expected failure: PROMISE-9
"""Exits 1 if the dashboard names a planned reset as what failed first, when a worker is killed shortly after it."""
import json, urllib.request
from recovery_support import *

with Cluster("dashboard_cause", 18930, workers=2) as cluster:
    cluster.run_sql("CREATE TABLE events (k integer)")
    cluster.run_sql("CREATE MATERIALIZED VIEW total WITH (parallelism = 1) AS SELECT count(*) FROM events")
    if not IS_CONTROL:
        cluster.run_sql("ALTER MATERIALIZED VIEW total SET (parallelism = 2)")
    cluster.run_sql("FLUSH")
    worker, term = list_task_nodes(cluster, "total")[0], get_view_status(cluster, "total")[1]
    cluster.kill_nodes(worker)
    require_condition(wait_until(lambda: get_view_status(cluster, "total")[1] > term, 30), "the view has reset")
    time.sleep(2)
    cause = json.load(urllib.request.urlopen(f"http://127.0.0.1:{cluster.port + 5}/api/overview"))["incident"]["first"]["cause"]
print(f"expected: a cause that names {worker}; actual: {cause}")
sys.exit(worker not in cause)
