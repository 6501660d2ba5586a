"""Exits 1 if workers exhaust their heap when a view with rows of 8 MB, which 12 views read, changes its parallelism.

--control omits the change of parallelism.
"""
from guards_support import *

ROW_COUNT, ROW_BYTES, VIEW_COUNT = 6, 8_000_000, 12

with Cluster("rescaled_wide_input", 18950, workers=3, heap_options={"WORKER": ""}, arguments=["--memory", "worker=256MB"]) as cluster:
    cluster.run_sql("CREATE TABLE documents (id int, body text) WITH (partitions = 1)")
    cluster.run_sql("CREATE MATERIALIZED VIEW copies WITH (parallelism = 1) AS SELECT * FROM documents")
    for index in range(VIEW_COUNT):
        cluster.run_sql(f"CREATE MATERIALIZED VIEW totals_{index} AS SELECT sum(octet_length(body) + {index}) FROM copies WHERE body > id::text || 'x' OR id > 0")
    for row_id in range(1, ROW_COUNT + 1):
        cluster.run_sql(f"INSERT INTO documents VALUES ({row_id}, repeat(md5('{row_id}'), {ROW_BYTES // 32}))")
        cluster.run_sql("FLUSH", 15)
    assert not list_exited_nodes(cluster)
    if not IS_CONTROL:
        cluster.run_sql("ALTER MATERIALIZED VIEW copies SET (parallelism = 2)")
    time.sleep(1)
    cluster.run_sql("INSERT INTO documents VALUES (1, 'x')")
    start = time.time()
    result = cluster.try_sql("FLUSH", 25)
    errors = [line for node_id in cluster.list_nodes("worker") if (line := find_log_line(cluster, node_id, "out of memory|exhausted the heap"))]
    print(f"expected: FLUSH, no exited node\nactual: {result} after {time.time() - start:.1f} s, exited={list_exited_nodes(cluster)}, {errors=}")
sys.exit(bool(errors))
