"""Exits 1 if the first read of a transaction block fails while its view is rebuilt, after the loss of every checkpoint copy."""
from concurrent.futures import ThreadPoolExecutor, wait
from recovery_support import *


def read_in_block(cluster):
    try:
        with cluster.connect() as connection, connection.transaction():
            connection.execute("SET statement_timeout = 30000")
            rows = connection.execute("SELECT sum(n) FROM totals").fetchall()
            cluster.run_sql("INSERT INTO events VALUES (1)")
            cluster.run_sql("FLUSH")
            return rows + connection.execute("SELECT sum(n) FROM totals WHERE k > 0").fetchall()
    except psycopg.Error as error:
        return f"ERROR {error.sqlstate} {error}"


with Cluster("read_during_rebuild", 18900, workers=2) as cluster, ThreadPoolExecutor() as executor:
    cluster.run_sql("CREATE TABLE events (k integer)")
    cluster.run_sql("INSERT INTO events SELECT generate_series(1, 1000)")
    cluster.run_sql("CREATE MATERIALIZED VIEW totals AS SELECT k, count(*) AS n FROM events GROUP BY k")
    cluster.signal_node("log-0", signal.SIGSTOP)  # The rebuild lasts until the log server resumes.
    if not IS_CONTROL:
        replace_worker_disks(cluster)
    read = executor.submit(read_in_block, cluster)
    wait([read], 3)
    cluster.signal_node("log-0", signal.SIGCONT)
    actual = read.result()
print(f"expected: 1000 in both reads of the block; actual: {actual}")
sys.exit(actual != [(1000,), (1000,)])
