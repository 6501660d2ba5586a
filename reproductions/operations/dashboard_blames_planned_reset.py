"""Exits 1 if the dashboard misreports a failure of two workers: its cause, its views, or its later counts."""
import json, urllib.request
from recovery_support import *

with Cluster("dashboard_cause", 18930, workers=3) as cluster:
    def get_overview():
        time.sleep(1.5)  # The frontend caches the document.
        return json.load(urllib.request.urlopen(f"http://127.0.0.1:{cluster.port + 5}/api/overview"))

    def list_reset_views(node_id):
        return next(node.get("resetViewNames") for node in get_overview()["nodes"] if node["id"] == node_id)

    cluster.run_sql("CREATE TABLE events (k integer)")
    cluster.run_sql("CREATE MATERIALIZED VIEW total WITH (parallelism = 1) AS SELECT sum(10 / k) FROM events")
    if not IS_CONTROL:
        cluster.run_sql("ALTER MATERIALIZED VIEW total SET (parallelism = 2)")
    cluster.run_sql("FLUSH")
    workers, term = list_task_nodes(cluster, "total"), get_view_status(cluster, "total")[1]
    cluster.kill_nodes(*workers)
    require_condition(wait_until(lambda: get_view_status(cluster, "total")[1] > term, 30), "the view has reset")
    cause = get_overview()["incident"]["first"]["cause"]
    results = {f"the cause ({cause}) names a killed worker": any(worker in cause for worker in workers)}
    if not IS_CONTROL:
        results["both workers list their view"] = all(list_reset_views(worker) == ["total"] for worker in workers)
        for worker in workers:
            cluster.start_node(worker)
        cluster.run_sql("FLUSH", 60)
        cluster.run_sql("INSERT INTO events VALUES (0)")
        require_condition(wait_for_state(cluster, "total", "SUSPENDED"), "the view is suspended")
        before = get_overview()
        results["a later failing row is no part of the incident"] = before["incident"].get("suspendedCount") == 0
        cluster.run_sql("CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT sum(k) FROM events")
        after = get_overview()
        results["a replacement keeps past resets"] = all(group in after["resets"] for group in before["resets"] if group["cause"] == cause)
        results["a replacement keeps the link"] = after["views"][0].get("linkId") == before["views"][0]["id"]
print(results)
sys.exit(not all(results.values()))
