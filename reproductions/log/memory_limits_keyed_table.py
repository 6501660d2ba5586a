# Expected failure: PROMISE-39
"""Exits 1 if a log server of 128 MB refuses rows of a keyed table although its disk has room.

The keys have 20,000 bytes and differ only at their end. With --control they differ at their start.
"""
from operator_support import *


def has_bug():
    with SizedCluster("memory_limits_keyed_table", 7820, "log=128MB") as cluster:
        cluster.run_sql("CREATE TABLE documents (id text PRIMARY KEY)")
        try:
            insert_series(cluster, "documents", f"{'rpad' if IS_CONTROL else 'lpad'}(lpad(n::text, 8, '0'), 20000, 'x')", 3000, 50)
        except psycopg.errors.OutOfMemory as error:
            print(error)
            return True
        return False


run_main(has_bug)
