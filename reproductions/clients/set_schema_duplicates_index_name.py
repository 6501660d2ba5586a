# Expected failure: PROMISE-694
"""SET SCHEMA gives a schema two indexes with one name, and DROP INDEX then drops that of the other view
(SQL-1, PRIV-1).

PostgreSQL refuses the move with 42P07. With --control, the indexes have different names.
"""

import sys

from clients_support import IS_CONTROL, exit_on_setup_failure
from harness import Cluster

with exit_on_setup_failure(), Cluster("index_name", 25240, workers=1) as cluster:
    cluster.run_sql("CREATE SCHEMA staging; CREATE TABLE shipments (id int PRIMARY KEY, lane text)")
    cluster.run_sql("CREATE MATERIALIZED VIEW late AS TABLE shipments; CREATE INDEX by_lane ON late (lane)")
    cluster.run_sql("CREATE MATERIALIZED VIEW staging.held AS TABLE shipments")
    cluster.run_sql(f"CREATE INDEX {'held_by_lane' if IS_CONTROL else 'by_lane'} ON staging.held (lane)")
    print(cluster.try_sql("ALTER MATERIALIZED VIEW staging.held SET SCHEMA public"))
    actual = cluster.run_sql("SELECT schemaname, indexname, count(*) FROM pg_indexes GROUP BY 1, 2 HAVING count(*) > 1")
print(f"expected: no name occurs twice in a schema\nactual: {actual}")
sys.exit(bool(actual))
