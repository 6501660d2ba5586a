"""Exits 1 if ORDER BY with a LIMIT whose rows take 10 MB fails because the whole view exceeds the statement's memory.

The control uses a LIMIT whose sort columns stay below the worker's threshold of 8 MiB.
"""
import hashlib
from guards_support import *

ROW_COUNT, LIMIT = 300_000, 2000 if IS_CONTROL else 10_000

with Cluster("sorted_limit", 23310, workers=1) as cluster:
    cluster.run_sql("CREATE TABLE shipments (id int)")
    cluster.run_sql(f"INSERT INTO shipments SELECT generate_series(1, {ROW_COUNT})")
    cluster.run_sql("CREATE MATERIALIZED VIEW notes AS SELECT id, repeat(md5(id::text), 32) AS note FROM shipments", 120)
    result = cluster.try_sql(f"SELECT id FROM notes ORDER BY note LIMIT {LIMIT}", 60)
expected = [(row_id,) for row_id in sorted(range(1, ROW_COUNT + 1), key=lambda row_id: hashlib.md5(str(row_id).encode()).digest())[:LIMIT]]
print(f"expected: the first {LIMIT} ids\nactual:   {'the same' if result == expected else str(result)[:400]}")
sys.exit(result != expected)
