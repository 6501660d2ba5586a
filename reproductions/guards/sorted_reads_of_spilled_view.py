"""Exits 1 if concurrent sorted reads with a large LIMIT of a spilled view fail, hang, or delay an unrelated view."""
from concurrent.futures import ThreadPoolExecutor
import hashlib
from guards_support import *

ROW_COUNT, OFFSET, READER_COUNT = 280_000, 10 if IS_CONTROL else 80_000, 4

with Cluster("sorted_reads", 17380, workers=1, heap_options={"WORKER": "", "FRONTEND": ""},
             arguments=["--memory", "worker=256MB", "--memory", "frontend=4GB"]) as cluster:
    cluster.run_sql("CREATE TABLE shipments (id int)")
    cluster.run_sql(f"INSERT INTO shipments SELECT generate_series(1, {ROW_COUNT})")
    cluster.run_sql("CREATE MATERIALIZED VIEW notes AS SELECT id, repeat(md5(id::text), 30) AS note FROM shipments", 120)
    view = UnrelatedView(cluster)
    with ThreadPoolExecutor(READER_COUNT) as executor:
        results = list(executor.map(
            lambda index: run_with_deadline(cluster, f"SELECT id FROM notes ORDER BY note LIMIT 1 OFFSET {OFFSET + index}", 45), range(READER_COUNT)))
    delay_seconds = view.get_max_delay_seconds()
    view.stop()
sorted_ids = sorted(range(1, ROW_COUNT + 1), key=lambda row_id: hashlib.md5(str(row_id).encode()).digest())
expected = [[(row_id,)] for row_id in sorted_ids[OFFSET:OFFSET + READER_COUNT]]
print(f"expected: {expected}, a delay of at most {MAX_EXTRA_DELAY_SECONDS} s\nactual:   {results}, {delay_seconds} s")
sys.exit(results != expected or delay_seconds > MAX_EXTRA_DELAY_SECONDS)
