"""Exits 1 if a worker of 128 MB exhausts its heap with the cached results of 40 regular expressions, each over 3.5 MB of distinct values.

--control repeats one value.
"""
from guards_support import *

VIEW_COUNT, INSERT_COUNT, ROWS_PER_INSERT, ROW_BYTES = 40, 16, 7, 32_000

with Cluster("cached_call_results", 18960, workers=1, heap_options={"WORKER": ""}, arguments=["--memory", "worker=128MB"]) as cluster:
    cluster.run_sql("CREATE TABLE events (body text) WITH (partitions = 1)")
    for index in range(VIEW_COUNT):
        cluster.run_sql(f"CREATE MATERIALIZED VIEW matches_{index} WITH (parallelism = 1) AS SELECT count(*) FROM events WHERE body ~ '^[0-9a-f]{{2}}|x{index}'")
    for index in range(INSERT_COUNT):
        seed = "'0'" if IS_CONTROL else f"n || '-{index}'"
        cluster.run_sql(f"INSERT INTO events SELECT repeat(md5({seed}), {ROW_BYTES // 32}) FROM generate_series(1, {ROWS_PER_INSERT}) n")
        result = cluster.try_sql("FLUSH", 60)
        if result != "FLUSH":
            break
    error = find_log_line(cluster, "worker-0", "out of memory|exhausted the heap")
    counts = [] if error else [cluster.run_sql(f"SELECT * FROM matches_{index}")[0][0] for index in range(VIEW_COUNT)]
    print(f"expected: FLUSH, no error, counts of {INSERT_COUNT * ROWS_PER_INSERT}\nactual: {result}, {error=}, {counts=}")
sys.exit(counts != [INSERT_COUNT * ROWS_PER_INSERT] * VIEW_COUNT)
