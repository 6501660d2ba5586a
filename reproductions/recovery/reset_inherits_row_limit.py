"""Exits 1 if a join view stays RESETTING for 45 s after its worker's restart, instead of committing parts of its backlog (P5, HANG-32).

The cheap rows of a dimension table's load set LoadMeter.minRowLimit to hundreds of thousands. If a later term inherited it,
its first epoch would take minutes. With --control, the dimension table has only the 10 rows that match.
"""
from operator_support import *

MAX_RESET_SECONDS = 45


def has_bug():
    with Cluster("inherited_row_limit", 24700, workers=1) as cluster:
        cluster.run_sql("CREATE TABLE events (k bigint) WITH (partitions = 1)")
        cluster.run_sql("CREATE TABLE carriers (id bigint PRIMARY KEY, name text)")
        cluster.run_sql("CREATE MATERIALIZED VIEW digests AS SELECT count(*), max(md5(repeat(k || name, 20000))) FROM events JOIN carriers ON id = k % 10")
        for first, last in [(0, 9)] if IS_CONTROL else [(0, 99_999), (100_000, 199_999), (200_000, 299_999)]:
            cluster.run_sql(f"INSERT INTO carriers SELECT n, n::text FROM generate_series({first}, {last}) n")
            cluster.run_sql("FLUSH")
        cluster.kill_nodes("worker-0")
        # A row takes about 0.3 ms in the view.
        with cluster.connect() as connection:
            for first in range(100_000, 1_100_000, 1000):
                connection.execute(f"INSERT INTO events SELECT generate_series({first}, {first + 999})")
        cluster.start_node("worker-0")
        start_time = time.time()
        row_count = wait_until(lambda: cluster.run_sql("SELECT count FROM digests")[0][0], MAX_RESET_SECONDS)
        print(f"expected: a commit within {MAX_RESET_SECONDS} s\nactual: {row_count=} after {time.time() - start_time:.0f} s,",
              cluster.run_sql("SELECT state, term FROM termflow.views"))
        return not row_count


run_main(has_bug)
