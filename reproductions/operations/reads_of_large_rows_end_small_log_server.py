"""Exits 1 if one client that inserts and reads rows of 15 MB, one statement at a time, ends a log server with --memory 256MB.

The control only inserts.
"""
from operator_support import *


def has_bug():
    with SizedCluster("large_row_reads", 21520, "frontend=1GB,log=256MB") as cluster:
        cluster.run_sql("CREATE TABLE documents (id int, body text)")
        for row_id in range(12):
            statements = [f"INSERT INTO documents VALUES ({row_id}, repeat('x', 15000000))", "SELECT sum(length(body)) FROM documents"]
            for statement in statements[:1] if IS_CONTROL else statements:
                result = cluster.try_sql(statement, 5)
                if not cluster.find_pid("log-0"):
                    print(f"row_id={row_id}: {statement}: {result}")
                    print(open(f"{cluster.directory}/logs/log-0.log").readlines()[-1])
                    return True
    return False


run_main(has_bug)
