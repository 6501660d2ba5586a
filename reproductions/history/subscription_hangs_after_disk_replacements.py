# Expected failure: LOSS-18
"""Exits 1 if a subscription cannot resume within its 120 s after the workers' disks were replaced one at a time."""
import sys
from harness import *

IS_CONTROL = "--control" in sys.argv
REPAIR_SECONDS = 15


def read_epoch(cluster, clause):
    """Returns the lines of the subscription's first epoch, or its error after 15 s."""
    connection, lines = cluster.connect(), []
    try:
        connection.execute("SET statement_timeout = 15000")
        result = connection.pgconn.exec_(f"COPY (SUBSCRIBE total {clause}) TO STDOUT (FORMAT csv)".encode())
        if result.status != psycopg.pq.ExecStatus.COPY_OUT:
            return result.error_message.decode().strip()
        while not lines or lines[-1].split(",")[1] != "0":
            size, line = connection.pgconn.get_copy_data(0)
            if size < 0:
                return connection.pgconn.get_result().error_message.decode().strip()
            lines.append(bytes(line).decode().strip())
        return lines
    finally:
        connection.close()


try:
    cluster = Cluster("subscription_hangs_after_disk_replacements", 6690, workers=3).__enter__()
except Exception as error:
    print("setup failed:", error)
    sys.exit(2)
try:
    cluster.run_sql("CREATE TABLE events (id integer)")
    cluster.run_sql("INSERT INTO events VALUES (1)")
    cluster.run_sql("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM events")
    epoch, start = read_epoch(cluster, "")[0].split(",")[0], time.time()
    # These epochs rewrite the state, so that the latest checkpoint shares no chunk with the subscriber's epoch.
    for _ in range(100):
        cluster.run_sql("INSERT INTO events VALUES (1)")
        cluster.run_sql("FLUSH")
    for worker in cluster.list_nodes("worker"):
        cluster.kill_nodes(worker)
        if not IS_CONTROL:
            shutil.rmtree(cluster.get_node_directory(worker))
        cluster.start_node(worker)
        time.sleep(REPAIR_SECONDS)
    age_seconds, rows = time.time() - start, cluster.try_sql("SELECT * FROM total")
    changes = read_epoch(cluster, f"FROM EPOCH {epoch}")
finally:
    cluster.__exit__()
print(f"expected: {age_seconds:.0f} s after epoch {epoch}, the subscription retracts 1 and adds 101")
print(f"actual: {changes}; the view has {rows}")
sys.exit(2 if age_seconds > 100 else 0 if isinstance(changes, list) else 1)
