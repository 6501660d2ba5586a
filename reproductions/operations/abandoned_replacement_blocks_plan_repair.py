"""Exits 1 if a replacement that an upgrade interrupted prevents the repair of a defective plan.

The control has no such replacement. Needs TERMFLOW_SECOND_RELEASE.
"""
from operator_support import *

QUERY = "SELECT DISTINCT ON (k) k, unnest(tags) AS tag FROM events ORDER BY k"


def has_bug():
    cluster = UpgradableCluster("abandoned_replacement", 7800, workers=1)
    cluster.checkout = os.environ["TERMFLOW_SECOND_RELEASE"]
    with cluster:
        cluster.run_sql("CREATE TABLE events (k int, tags int[])")
        cluster.run_sql("INSERT INTO events VALUES (1, '{1,2}')")
        cluster.run_sql(f"CREATE MATERIALIZED VIEW latest AS {QUERY}")
        if not IS_CONTROL:
            # Without a worker, the replacement is still running when the cluster stops.
            cluster.kill_nodes("worker-0")
            threading.Thread(target=cluster.try_sql, args=[f"CREATE OR REPLACE MATERIALIZED VIEW latest AS {QUERY} DESC"], daemon=True).start()
            check_setup(wait_until(lambda: len(cluster.run_sql("SELECT view_name FROM termflow.views")) == 2, 60), "no replacement was created")
        cluster.upgrade()
        rows = cluster.try_sql("SELECT * FROM latest ORDER BY tag", 60)
        print(rows, cluster.run_sql("SELECT view_name, state FROM termflow.views"))
        return rows != [(1, 1), (1, 2)]


run_main(has_bug)
