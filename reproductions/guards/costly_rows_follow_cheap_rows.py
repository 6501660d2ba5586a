"""Exits 1 if a join view commits nothing for 75 s, because a burst of costly rows gets the row limit that a dimension
table's cheap rows have set in the same term (HANG-32)."""
from operator_support import *

MAX_COMMIT_SECONDS = 75


def has_bug():
    with Cluster("costly_rows", 24700, workers=1) as cluster:
        def get_row_count():
            return cluster.run_sql("SELECT count FROM digests")[0][0]

        cluster.run_sql("CREATE TABLE events (k bigint) WITH (partitions = 1)")
        cluster.run_sql("CREATE TABLE carriers (id bigint PRIMARY KEY, name text)")
        cluster.run_sql("CREATE MATERIALIZED VIEW digests AS SELECT count(*), max(md5(repeat(k || name, 100000))) FROM events JOIN carriers ON id = k % 10")
        for first in range(0, 300_000, 100_000):
            cluster.run_sql(f"INSERT INTO carriers SELECT n, n::text FROM generate_series({first}, {first + 99_999}) n")
            cluster.run_sql("FLUSH")
        # A row takes about 1.5 ms in the view, so the backlog forms during the first epoch with events.
        with cluster.connect() as connection:
            for first in range(100_000, 300_000, 200):
                connection.execute(f"INSERT INTO events SELECT generate_series({first}, {first + 199})")
        row_counts, start_time = [0], time.time()
        while len(row_counts) <= 2 and wait_until(lambda: get_row_count() > row_counts[-1], MAX_COMMIT_SECONDS):
            row_counts.append(get_row_count())
            print(f"{row_counts[-1]} rows after {time.time() - start_time:.0f} s")
        print(f"expected: 2 commits, each within {MAX_COMMIT_SECONDS} s\nactual: row counts {row_counts[1:]}")
        return len(row_counts) <= 2


run_main(has_bug)
