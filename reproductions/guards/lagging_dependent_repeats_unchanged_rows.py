"""Exits 1 if a view that lags behind its input view evaluates the unchanged rows again, so that it cannot catch up under a light load."""
from guards_support import *

with Cluster("lagging_dependent", 18935, workers=1) as cluster:
    cluster.run_sql("CREATE TABLE events (k bigint) WITH (partitions = 1)")
    cluster.run_sql("INSERT INTO events SELECT generate_series(100001, 104000)")
    cluster.run_sql("CREATE MATERIALIZED VIEW keys AS SELECT k FROM events")
    start = time.time()
    with cluster.connect() as connection:
        creation = threading.Thread(target=connection.execute, args=["CREATE MATERIALIZED VIEW digests AS SELECT count(*), max(md5(repeat(k::text, 20000))) FROM keys"])
        creation.start()
        row_count, first_commit_time = 4000, None
        while creation.is_alive():
            if not IS_CONTROL:
                row_count += 1
                cluster.run_sql(f"INSERT INTO events VALUES ({row_count})")
            creation.join(0.2)
            if not first_commit_time and cluster.run_sql("SELECT 1 FROM termflow.views WHERE view_name = 'digests' AND committed_epoch > 0"):
                first_commit_time = time.time()
    first_commit_time = first_commit_time or time.time()
    cluster.run_sql("FLUSH", 120)
    catch_up_seconds = time.time() - first_commit_time
    assert cluster.run_sql("SELECT count FROM digests") == [(row_count,)]
max_seconds = max(4, first_commit_time - start)
print(f"expected: the view catches up within {max_seconds:.1f} s of its first commit; actual: {catch_up_seconds:.1f} s")
sys.exit(catch_up_seconds > max_seconds)
