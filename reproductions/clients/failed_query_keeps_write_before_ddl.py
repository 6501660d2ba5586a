"""Exits 1 if a multi-statement query that writes, runs DDL or FLUSH, and then fails keeps its write. PostgreSQL keeps nothing."""
import sys
from harness import *
from clients_support import *

STATEMENTS = ["SELECT 1"] if IS_CONTROL else ["DROP TABLE other", "FLUSH"]

with exit_on_setup_failure(), Cluster("write_before_ddl", 17640, workers=1) as cluster:
    cluster.run_sql("CREATE TABLE other (id int)")
    remaining_row_count = 0
    for index, statement in enumerate(STATEMENTS):
        table = f"events_{index}"
        cluster.run_sql(f"CREATE TABLE {table} (id int NOT NULL)")
        result = cluster.try_sql(f"INSERT INTO {table} VALUES (1); {statement}; INSERT INTO {table} VALUES (NULL)")
        if not str(result).startswith("ERROR"):
            raise RuntimeError(f"the query with {statement} did not fail: {result}")
        rows = cluster.run_sql(f"TABLE {table}")
        print(f"{statement}: expected=[] actual={rows} after {result}")
        remaining_row_count += len(rows)
sys.exit(remaining_row_count > 0)
