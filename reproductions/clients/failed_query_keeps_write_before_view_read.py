"""Exits 1 unless a query that fails after a FLUSH reports 40003 and keeps exactly the flushed write.

--control omits the FLUSH, so the query must report its own error and keep nothing.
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
        expected = ("23502", []) if IS_CONTROL else ("40003", [(1,)])
        print(f"{expected=} actual={rows} after {result}")
        return (result.split()[1], rows) != expected


run_main(has_bug)
