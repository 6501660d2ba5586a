"""Exits 1 if 20 views with a long call on one value of 3 MB stop an unrelated view that only calls lower() (B7, P7).

The unrelated view reads another table, which gets one INSERT of 100,000 short rows.
With --control, 8 views have the long call. They also occupy all evaluation threads.
"""
from guards_support import *

VALUE_BYTES, VIEW_COUNT = 3_000_000, 8 if IS_CONTROL else 20

with Cluster("blocked_input", 18970, workers=1, heap_options={"WORKER": ""}, arguments=["--memory", "worker=256MB"]) as cluster:
    cluster.run_sql("CREATE TABLE reports (body text) WITH (partitions = 1)")
    cluster.run_sql("CREATE TABLE scans (note text)")
    for index in range(VIEW_COUNT):
        cluster.run_sql(f"CREATE MATERIALIZED VIEW damaged_{index} AS SELECT body ~ '(.{{1,200}}){{5}}damaged{index}' FROM reports")
    cluster.run_sql("CREATE MATERIALIZED VIEW scan_counts AS SELECT lower(left(note, 6)) AS kind, count(*) FROM scans GROUP BY 1")

    def measure_scan_delay(expected_count):
        cluster.run_sql("INSERT INTO scans SELECT 'pallet ' || md5(n::text) FROM generate_series(1, 100000) n")
        start_time = time.time()
        wait_until(lambda: cluster.run_sql("SELECT count FROM scan_counts", 2) == [(expected_count,)], 35, 0.1)
        return round(time.time() - start_time, 1)

    initial_delay = measure_scan_delay(100_000)
    cluster.run_sql(f"INSERT INTO reports SELECT repeat('pallet ok' || n, {VALUE_BYTES // 10}) FROM generate_series(1, 1) n")
    time.sleep(4)
    delay = measure_scan_delay(200_000)
    states = cluster.try_sql("SELECT state, count(*), max(term), max(last_error) FROM termflow.views GROUP BY state")
    cluster.kill_nodes(*cluster.list_nodes())
print(f"expected: a delay of at most {initial_delay} + {MAX_EXTRA_DELAY_SECONDS} s\nactual: {delay} s {states}")
sys.exit(delay > initial_delay + MAX_EXTRA_DELAY_SECONDS)
