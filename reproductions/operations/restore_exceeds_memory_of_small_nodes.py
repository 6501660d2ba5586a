# Expected failure: LOSS-7
"""Exits 1 if a cluster with a small --memory cannot restore its own backup of an ordinary narrow table."""
from operator_support import *

# The value of --memory, the table's columns, the select list of its rows, and their count.
CASES = [("frontend=1GB,log=256MB", "id int PRIMARY KEY, amount bigint", "n, n", 1_200_000),
         ("frontend=128MB,log=1GB", "id int, amount bigint, note text", "n, n, md5(n::text)", 600_000)]


def has_bug():
    has_failed = False
    for memory, columns, select_list, row_count in CASES:
        with create_backup_path() as backup_path:
            with SizedCluster("small_source", 21700, memory) as source:
                source.run_sql(f"CREATE TABLE payments ({columns})")
                insert_series(source, "payments", select_list, row_count)
                require_command(source, "backup", backup_path)
            with SizedCluster("small_target", 21700, "frontend=1GB,log=1GB" if IS_CONTROL else memory) as target:
                status, output = run_on_frontend(target, "restore", backup_path)
                actual = target.try_sql("SELECT count(amount) FROM payments")
                print(f"--memory {memory}: restore exited with {status}: {output}\nexpected={[(row_count,)]} actual={actual}")
                has_failed |= actual != [(row_count,)]
    return has_failed


run_main(has_bug)
