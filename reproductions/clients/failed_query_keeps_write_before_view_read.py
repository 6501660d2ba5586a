# Expected failure: WRONG-6
"""Exits 1 if a query keeps a write that a FLUSH has committed for a later read of a view, which fails. PostgreSQL keeps nothing.

--control omits the FLUSH.
"""
from operator_support import *


def has_bug():
    with Cluster("write_before_view_read", 17660, workers=1) as cluster:
        cluster.run_sql("CREATE TABLE events (id int NOT NULL)")
        cluster.run_sql("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM events")
        flush = "" if IS_CONTROL else "FLUSH;"
        result = cluster.try_sql(f"INSERT INTO events VALUES (1); {flush} INSERT INTO events SELECT nullif(count, count) FROM total")
        check_setup(str(result).startswith("ERROR"), f"the query did not fail: {result}")
        rows = cluster.run_sql("TABLE events")
        print(f"expected=[] actual={rows} after {result}")
        return bool(rows)


run_main(has_bug)
