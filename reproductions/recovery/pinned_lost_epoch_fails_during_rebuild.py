"""Exits 1 if get_epoch pins an epoch whose every copy is already lost, so that the block's read fails during the rebuild."""
import threading
from recovery_support import *

with Cluster("pin_during_rebuild", 18900, workers=2) as cluster:
    cluster.run_sql("CREATE TABLE events (k integer)")
    cluster.run_sql("INSERT INTO events SELECT generate_series(1, 1000)")
    cluster.run_sql("CREATE MATERIALIZED VIEW totals AS SELECT k, count(*) AS n FROM events GROUP BY k")
    cluster.signal_node("log-0", signal.SIGSTOP)  # The rebuild lasts until the log server resumes.
    if not IS_CONTROL:
        replace_worker_disks(cluster)
    resumption = threading.Timer(3, cluster.signal_node, ["log-0", signal.SIGCONT])
    resumption.start()
    try:
        with cluster.connect() as connection, connection.transaction():
            connection.execute("SELECT * FROM termflow.get_epoch('totals')")
            actual = connection.execute("SELECT sum(n) FROM totals").fetchall()
    except psycopg.Error as error:
        actual = f"ERROR {error.sqlstate} {error}"
    resumption.join()
print(f"expected: 1000; actual: {actual}")
sys.exit(actual != [(1000,)])
