"""Exits 1 if a query succeeds with no rows from a table that had 50 rows at every moment (WRITE-7, P6).

One frontend cannot reach the log for 5 s, and meanwhile a block on the other one drops, creates and fills the table.
An INSERT ... SELECT is likewise acknowledged without rows. With --control, the partition occurs without that block.
"""
import sys, tempfile
from concurrent.futures import ThreadPoolExecutor
from history_support import *
from log_support import IS_CONTROL

OUTAGE_SECONDS = 5
FILL_STATEMENTS = "CREATE TABLE prices (id integer); INSERT INTO prices SELECT generate_series(1, 50)"
EXPECTED_RESULTS = {"SELECT count(*) FROM prices": [(50,)], "INSERT INTO archive SELECT id FROM prices": "INSERT 0 50"}

has_bug = False
with tempfile.TemporaryDirectory() as directory:
    cluster = NodeCluster(directory, worker_count=1, java_options="-XX:TieredStopAtLevel=1")
    cluster.install_firewall()
    with cluster, ThreadPoolExecutor() as executor:
        cluster.retry_sql("CREATE TABLE archive (id integer)")
        cluster.run_sql(FILL_STATEMENTS)
        cluster.drop_packets(["frontend-0"], cluster.list_nodes("log"))
        futures = {statement: executor.submit(cluster.run_sql, statement) for statement in EXPECTED_RESULTS}
        time.sleep(1)
        if not IS_CONTROL:
            cluster.run_sql(f"BEGIN; DROP TABLE prices; {FILL_STATEMENTS}; COMMIT", frontend_index=1)
        time.sleep(OUTAGE_SECONDS - 1)
        cluster.heal_network()
        for statement, future in futures.items():
            try:
                print(f"{statement}: {future.result()}")
                has_bug |= future.result() != EXPECTED_RESULTS[statement]
            except psycopg.Error as error:
                print(f"{statement}: {describe_error(error)}")
sys.exit(int(has_bug))
