"""Exits 1 if UNION ALL of append-only tables with an OFFSET and no ORDER BY fails for lack of memory.

The control reads the same number of rows from one table.
"""
from guards_support import *

with Cluster("union_offset", 23360, workers=1) as cluster:
    for table in ("events", "archived_events"):
        cluster.run_sql(f"CREATE TABLE {table} (id int, note text)")
        for _ in range(10):
            cluster.run_sql(f"INSERT INTO {'events' if IS_CONTROL else table} SELECT n, md5(n::text) FROM generate_series(1, 500000) n")
    result = cluster.try_sql(f"SELECT * FROM events {'' if IS_CONTROL else 'UNION ALL SELECT * FROM archived_events'} OFFSET 9999990", 60)
actual = result if isinstance(result, str) else f"{len(result)} rows"
print(f"expected: 10 rows\nactual:   {actual}")
sys.exit(actual != "10 rows")
