# Expected failure: HANG-15 (intermittent)
"""Exits 1 if 100 views that read one row of 10 MB delay an unrelated view by over 2 s."""
from guards_support import *

with Cluster("views_of_large_row", 18920, workers=2) as cluster:
    cluster.run_sql("CREATE TABLE documents (id integer, body text) WITH (partitions = 1)")
    for index in range(100):
        cluster.run_sql(f"CREATE MATERIALIZED VIEW body_{index} AS SELECT max(body) FROM documents WHERE id > {-index}")
    view = UnrelatedView(cluster)
    cluster.run_sql(f"INSERT INTO documents SELECT 1, string_agg(md5(n::text), '') FROM generate_series(1, {3 if IS_CONTROL else 300_000}) AS n")
    time.sleep(20)
    delay_seconds = view.get_max_delay_seconds()
    view.stop()
print(f"expected: a delay of at most {MAX_EXTRA_DELAY_SECONDS} s; actual: {delay_seconds} s")
sys.exit(delay_seconds > MAX_EXTRA_DELAY_SECONDS)
