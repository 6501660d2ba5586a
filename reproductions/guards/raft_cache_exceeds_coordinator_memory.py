"""Exits 1 if the Raft entries that a coordinator caches take it beyond the third of its memory that no budget assigns."""
from guards_support import *

MEMORY_MIB, VIEW_COUNT, EPOCH_COUNT = 128, 24, 20 if IS_CONTROL else 500

with Cluster("raft_cache", 17390, workers=2, java_options="-Dtermflow.epoch.ms=50", heap_options={"COORDINATOR": ""},
             arguments=["--memory", f"coordinator={MEMORY_MIB}MB"]) as cluster:
    cluster.run_sql("CREATE TABLE events (id int) WITH (partitions = 1024)")
    for index in range(VIEW_COUNT):
        cluster.run_sql(f"CREATE MATERIALIZED VIEW count_{index} AS SELECT count(*) FROM events")
    live_sizes_mib = [0]
    while cluster.run_sql(f"SELECT min(committed_epoch % {EPOCHS_PER_RANGE}) FROM termflow.views")[0][0] < EPOCH_COUNT:
        live_sizes_mib.append(measure_live_mib(cluster.find_pid("coordinator-0")))
        time.sleep(2)
print(f"expected: at most {MEMORY_MIB // 3} MiB of live objects; actual: {live_sizes_mib[1:]}")
sys.exit(max(live_sizes_mib) > MEMORY_MIB // 3)
