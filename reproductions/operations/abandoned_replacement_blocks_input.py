"""Exits 1 if the abandoned replacement of a view prevents CREATE OR REPLACE of its new input. The control has none."""
from operator_support import *


def has_bug():
    with Cluster("abandoned_reader", 7800, workers=1) as cluster:
        cluster.run_sql("CREATE TABLE events (k int)")
        for name in ("totals", "report"):
            cluster.run_sql(f"CREATE MATERIALIZED VIEW {name} AS SELECT count(*) FROM events")
        if not IS_CONTROL:
            cluster.kill_nodes("worker-0")
            threading.Thread(target=cluster.try_sql, args=["CREATE OR REPLACE MATERIALIZED VIEW report AS SELECT * FROM totals"], daemon=True).start()
            check_setup(wait_until(lambda: len(cluster.run_sql("SELECT view_name FROM termflow.views")) == 3, 60), "no replacement was created")
        cluster.kill_nodes("frontend-0", "worker-0")
        cluster.start_node("frontend-0")
        cluster.start_node("worker-0")
        check_setup(wait_until(lambda: cluster.run_sql("FLUSH"), 120), "the cluster did not resume")
        result = cluster.try_sql("CREATE OR REPLACE MATERIALIZED VIEW totals AS SELECT count(k) FROM events", 120)
        print(result, cluster.run_sql("SELECT view_name FROM termflow.views"))
        return result != "CREATE MATERIALIZED VIEW"


run_main(has_bug)
