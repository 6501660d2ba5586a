# Expected failure: PROMISE-4
"""Exits 1 if a catalog-only ALTER TABLE or COMMENT delays single-row UPDATEs of a large table with a primary key by over 2 s."""
import sys, threading
from harness import *
from clients_support import *

ROW_COUNT, LIMIT_SECONDS = 4_000_000, 2
CHANGES = ["ALTER TABLE shipments ADD COLUMN source text", "ALTER TABLE shipments RENAME COLUMN note TO remark",
           "ALTER TABLE shipments DROP COLUMN source", "COMMENT ON TABLE shipments IS 'current state'"]

def run_writer(key):
    with cluster.connect() as connection:
        while not is_stopped.is_set():
            start = time.time()
            try:
                connection.execute("UPDATE shipments SET amount = amount + 1 WHERE id = %s", [key])
            except psycopg.Error as error:
                errors.append(f"{error.sqlstate} {error}")
            latencies.append(time.time() - start)

with exit_on_setup_failure(), Cluster("keyed_writers", 17400, workers=1) as cluster:
    cluster.run_sql("CREATE TABLE shipments (id int PRIMARY KEY, amount int, note text)")
    for first in range(0, ROW_COUNT, 200_000):
        cluster.run_sql(f"INSERT INTO shipments SELECT i, 0, md5(i::text) FROM generate_series({first}, {first + 199_999}) i", 120)
    is_stopped, latencies, errors, maxima = threading.Event(), [], [], {}
    writers = [threading.Thread(target=run_writer, args=[key]) for key in range(4)]
    for writer in writers:
        writer.start()
    time.sleep(3)
    for change in CHANGES:
        latencies.clear()
        cluster.run_sql("SELECT 1" if IS_CONTROL else change)
        time.sleep(0.2)
        completed_count = len(latencies)
        wait_until(lambda: len(latencies) > completed_count + 200, 50)
        maxima[change] = max(latencies, default=50)
        print(f"{change}: maximum UPDATE latency {maxima[change]:.2f} s")
    is_stopped.set()
    for writer in writers:
        writer.join()
print(f"expected: at most {LIMIT_SECONDS} s and no errors; actual: {max(maxima.values()):.2f} s, errors={errors[:3]}")
sys.exit(max(maxima.values()) > LIMIT_SECONDS or bool(errors))
