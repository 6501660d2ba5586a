# Expected failure: WRONG-9
"""Exits 1 if a subscription that starts after CREATE OR REPLACE gets a snapshot with fewer input rows than an earlier read had."""
import sys, threading
from harness import *

IS_CONTROL = "--control" in sys.argv
DURATION_SECONDS = 20
DEFINITION = "MATERIALIZED VIEW total AS SELECT count(*) AS row_count FROM events"


def read_snapshot(cluster):
    """Returns (epoch, row_count) of a new subscription's snapshot."""
    connection = cluster.connect()
    try:
        connection.pgconn.exec_(b"COPY (SUBSCRIBE total) TO STDOUT")
        epoch, _, row_count = bytes(connection.pgconn.get_copy_data(0)[1]).split()
        return int(epoch), int(row_count)
    finally:
        connection.close()


try:
    cluster = Cluster("snapshot_goes_backwards_after_replacement", 6620, workers=3).__enter__()
except Exception as error:
    print("setup failed:", error)
    sys.exit(2)
try:
    cluster.run_sql("CREATE TABLE events (id integer)")
    cluster.run_sql("CREATE " + DEFINITION)
    deadline, regressions, latest_read, snapshot_count = time.time() + DURATION_SECONDS, [], (0, 0), 0

    def insert_rows():
        with cluster.connect() as connection:
            while time.time() < deadline:
                connection.execute("INSERT INTO events VALUES (1)")

    def flush_and_read():
        global latest_read
        with cluster.connect() as connection:
            while time.time() < deadline:
                connection.execute("FLUSH")
                latest_read = connection.execute("SELECT max(epoch), max(row_count) FROM total, termflow.get_epoch('total')").fetchone()

    threads = [threading.Thread(target=function) for function in (insert_rows, flush_and_read)]
    for thread in threads:
        thread.start()
    while time.time() < deadline:
        if not IS_CONTROL:
            cluster.run_sql("CREATE OR REPLACE " + DEFINITION)
        earlier_read = latest_read
        snapshot = read_snapshot(cluster)
        snapshot_count += 1
        if snapshot[1] < earlier_read[1]:
            regressions.append((earlier_read, snapshot))
        time.sleep(0.1)
    for thread in threads:
        thread.join()
finally:
    cluster.__exit__()
print(f"expected: each of {snapshot_count} snapshots counts at least the rows of the read before it")
print(f"actual: {len(regressions)} snapshots counted fewer; (epoch, row_count) of the read and of the snapshot: {regressions[:4]}")
sys.exit(1 if regressions else 0 if snapshot_count else 2)
