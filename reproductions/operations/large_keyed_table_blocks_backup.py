# Expected failure: LOSS-7
"""Exits 1 if one keyed table that exceeds a statement's memory makes the backup of the whole cluster fail."""
from operator_support import *

ROW_COUNT = 100_000 if IS_CONTROL else 700_000
MEMORY = "frontend=512MB,log=1GB"


def has_bug():
    with create_backup_path() as backup_path:
        with SizedCluster("large_keyed_source", 21800, MEMORY) as source:
            source.run_sql("CREATE TABLE shipments (id int PRIMARY KEY, note text)")
            insert_series(source, "shipments", "n, repeat(md5(n::text), 8)", ROW_COUNT)
            status, output = run_on_frontend(source, "backup", backup_path)
            print(f"exit status of backup: expected=0 actual={status} {output}")
            if status != 0:
                return True
        with SizedCluster("large_keyed_target", 21800, MEMORY) as target:
            print(run_on_frontend(target, "restore", backup_path))
            target.try_sql("CREATE MATERIALIZED VIEW totals AS SELECT count(*) FROM shipments WHERE note = repeat(md5(id::text), 8)", 90)
            actual = target.try_sql("SELECT * FROM totals")
            print(f"restored rows: expected={[(ROW_COUNT,)]} actual={actual}")
            return actual != [(ROW_COUNT,)]


run_main(has_bug)
