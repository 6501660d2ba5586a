"""Exits 1 if statement_timestamp() does not advance between the statements of a transaction block."""
import sys, time
from harness import *
from clients_support import *

with exit_on_setup_failure(), Cluster("statement_timestamp", 17670, workers=1) as cluster, cluster.connect() as connection:
    if not IS_CONTROL:
        connection.execute("BEGIN")
    first_time = connection.execute("SELECT statement_timestamp()").fetchone()[0]
    time.sleep(2)
    elapsed_seconds = (connection.execute("SELECT statement_timestamp()").fetchone()[0] - first_time).total_seconds()
    print(f"expected about 2 s; actual={elapsed_seconds}")
sys.exit(elapsed_seconds < 1)
