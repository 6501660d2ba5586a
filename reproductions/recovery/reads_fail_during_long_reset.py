"""Exits 1 if a read of a large view fails or takes over 2 s while two of its three holders are frozen."""
from recovery_support import *

ROW_COUNT, MAX_READ_SECONDS = 3_000_000, 2

with Cluster("reads_during_reset", 18900, workers=3) as cluster:
    cluster.run_sql("CREATE TABLE events (k bigint)")
    for first in range(0, ROW_COUNT, 500_000):
        cluster.run_sql(f"INSERT INTO events SELECT generate_series({first + 1}, {first + 500_000})")
    cluster.run_sql("CREATE MATERIALIZED VIEW digests WITH (parallelism = 2) AS SELECT k, max(md5(k::text)) FROM events GROUP BY k", 300)
    for worker in [] if IS_CONTROL else list_task_nodes(cluster, "digests"):
        cluster.signal_node(worker, signal.SIGSTOP)
    errors, end_time, key = [], time.time() + 15, 0
    while time.time() < end_time:
        key += 1
        if (result := cluster.try_sql(f"SELECT k FROM digests WHERE k = {key}", MAX_READ_SECONDS)) != [(key,)]:
            errors.append(result)
        time.sleep(0.1)
print(f"expected: every read succeeds; actual: {len(errors)} of {key} failed, such as {errors[:1]}")
sys.exit(bool(errors))
