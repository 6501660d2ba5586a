"""Exits 1 if a worker exhausts its heap when many views read the changes of a view with rows of 1 MB. With --control the rows have 10 KB."""
from recovery_support import *

ROW_COUNT, ROW_BYTES = (1400, 10_000) if IS_CONTROL else (14, 1_000_000)

with Cluster("wide_input_rows", 18940, workers=1, heap_options={"WORKER": ""}, arguments=["--memory", "worker=256MB"]) as cluster:
    cluster.run_sql("CREATE TABLE documents (id int PRIMARY KEY, body text) WITH (partitions = 1)")
    cluster.run_sql("CREATE MATERIALIZED VIEW copies AS SELECT * FROM documents")
    for index in range(24):
        cluster.run_sql(f"CREATE MATERIALIZED VIEW totals_{index} AS SELECT sum(octet_length(body) + {index}) FROM copies WHERE body > id::text || 'x' OR id > 0")
    results = []
    for version in range(3):
        cluster.run_sql(f"INSERT INTO documents SELECT n, repeat(md5(n || '-{version}'), {ROW_BYTES // 32}) FROM generate_series(1, {ROW_COUNT}) AS n "
                        "ON CONFLICT (id) DO UPDATE SET body = excluded.body")
        results.append(cluster.try_sql("FLUSH", 60))
        if results[-1] != "FLUSH":
            break
    results.append(cluster.try_sql("SELECT * FROM totals_0", 5))
    errors = [line for line in open(f"{cluster.directory}/logs/worker-0.log") if "out of memory" in line or "exhausted the heap" in line]
expected = ["FLUSH"] * 3 + [[(ROW_COUNT * (ROW_BYTES // 32 * 32),)]]
print(f"expected: {expected} without errors; actual: {results}, {errors[:3]}")
sys.exit(results != expected or bool(errors))
