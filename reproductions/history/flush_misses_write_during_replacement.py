# Expected failure: WRONG-9
"""Exits 1 if a view lacks an acknowledged write after FLUSH, because CREATE OR REPLACE switched the view meanwhile."""
import sys, threading
from harness import *

IS_CONTROL = "--control" in sys.argv
DURATION_SECONDS = 20

try:
    cluster = Cluster("flush_misses_write_during_replacement", 6610, workers=3).__enter__()
except Exception as error:
    print("setup failed:", error)
    sys.exit(2)
try:
    cluster.run_sql("CREATE TABLE events (writer integer)")
    cluster.run_sql("CREATE MATERIALIZED VIEW counts AS SELECT writer, count(*) AS row_count FROM events GROUP BY writer")
    deadline, stale_reads, flush_counts, replacement_count = time.time() + DURATION_SECONDS, [], [0] * 4, 0

    def write_flush_and_read(writer):
        with cluster.connect() as connection:
            while time.time() < deadline:
                connection.execute(f"INSERT INTO events VALUES ({writer})")
                connection.execute("FLUSH")
                flush_counts[writer] += 1
                row = connection.execute(f"SELECT row_count FROM counts WHERE writer = {writer}").fetchone()
                if row != (flush_counts[writer],):
                    stale_reads.append((flush_counts[writer], row))

    threads = [threading.Thread(target=write_flush_and_read, args=(writer,)) for writer in range(len(flush_counts))]
    for thread in threads:
        thread.start()
    while time.time() < deadline:
        if not IS_CONTROL:
            cluster.run_sql("CREATE OR REPLACE MATERIALIZED VIEW counts AS SELECT writer, count(*) AS row_count FROM events GROUP BY writer")
            replacement_count += 1
        time.sleep(0.3)
    for thread in threads:
        thread.join()
finally:
    cluster.__exit__()
print(f"expected: each of {sum(flush_counts)} reads after INSERT and FLUSH counts all of the connection's rows")
print(f"actual: {len(stale_reads)} reads lacked a row, during {replacement_count} replacements; (acknowledged, read): {stale_reads[:5]}")
sys.exit(1 if stale_reads else 0 if sum(flush_counts) else 2)
