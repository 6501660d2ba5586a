"""Exits 1 if an overloaded view that joins a dimension table commits nothing for 40 s, instead of advancing slowly.

The cheap rows of the dimension table raise the row limit of all later epochs. The control has only the 10 rows that match.
"""
from guards_support import *

MAX_COMMIT_GAP_SECONDS = 40

with Cluster("overloaded_join", 23370, workers=1) as cluster:
    cluster.run_sql("CREATE TABLE events (k bigint) WITH (partitions = 1)")
    cluster.run_sql("CREATE TABLE carriers (id bigint PRIMARY KEY, name text)")
    cluster.run_sql(f"INSERT INTO carriers SELECT n, n::text FROM generate_series(0, {9 if IS_CONTROL else 199_999}) n")
    cluster.run_sql("CREATE MATERIALIZED VIEW digests AS SELECT count(*), max(md5(repeat(k || name, 20000))) FROM events JOIN carriers ON id = k % 10")
    # A row takes about 0.3 ms, so each statement takes well under a second, and all of them minutes.
    with cluster.connect() as connection:
        for first in range(100_000, 102_000 if IS_CONTROL else 1_100_000, 1000):
            connection.execute(f"INSERT INTO events SELECT generate_series({first}, {first + 999})")
    epoch, commit_time, max_gap_seconds, end_time = None, time.time(), 0, time.time() + 60
    row_counts = set()
    while time.time() < end_time and max_gap_seconds <= MAX_COMMIT_GAP_SECONDS:
        (latest_epoch, staleness_ms), = cluster.run_sql("SELECT committed_epoch, staleness_ms FROM termflow.views")
        if latest_epoch != epoch or staleness_ms < 1000:
            epoch, commit_time = latest_epoch, time.time()
        max_gap_seconds = max(max_gap_seconds, time.time() - commit_time)
        row_counts.add(cluster.run_sql("SELECT count FROM digests")[0][0])
        time.sleep(0.5)
print(f"expected: a commit at least every {MAX_COMMIT_GAP_SECONDS} s; actual: none for {max_gap_seconds:.0f} s")
print(f"expected: several multiples of 1000 rows; actual: {sorted(row_counts)}")
sys.exit(max_gap_seconds > MAX_COMMIT_GAP_SECONDS or any(count % 1000 for count in row_counts) or (len(row_counts) < 3 and not IS_CONTROL))
