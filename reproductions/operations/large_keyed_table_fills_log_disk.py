# Expected failure: HANG-6
"""Exits 1 if updates of a keyed table of 60 MB fill the log's disk of 1 GB, because the table is never compacted."""
from operator_support import *

ROW_COUNT = 10_000 if IS_CONTROL else 60_000
UPDATED_ROW_COUNT = 400_000
STATEMENT_ROW_COUNT = 5_000


def has_bug():
    cluster = SizedCluster("uncompacted_table", 23700, "frontend=1GB,log=256MB")
    cluster.arguments += ["--disk", "log=1GB"]
    with cluster:
        cluster.run_sql("CREATE TABLE shipments (id int PRIMARY KEY, version int, note text)")
        insert_series(cluster, "shipments", "n, 0, repeat(md5(n::text), 32)", ROW_COUNT, STATEMENT_ROW_COUNT)
        for updated_count in range(0, UPDATED_ROW_COUNT, STATEMENT_ROW_COUNT):
            first_id = updated_count % ROW_COUNT
            statement = f"UPDATE shipments SET version = version + 1 WHERE id >= {first_id} AND id < {first_id + STATEMENT_ROW_COUNT}"
            # The retries leave time for the deletion of compacted rows.
            if not wait_until(lambda: cluster.run_sql(statement), 20, 1):
                print(f"after {updated_count} updated rows: expected=UPDATE {STATEMENT_ROW_COUNT} actual={cluster.try_sql(statement)}")
                print("DELETE:", cluster.try_sql("DELETE FROM shipments WHERE id < 100"))
                return True
        print(f"updated rows: expected={UPDATED_ROW_COUNT} actual={UPDATED_ROW_COUNT}")
        return False


run_main(has_bug)
