"""Exits 1 if a view that was created after a backup without views, and again after the restore, accepts an epoch of the source cluster.

With --control the view is in the backup.
"""
from operator_support import *


def has_bug():
    definition = "CREATE MATERIALIZED VIEW IF NOT EXISTS total AS SELECT sum(id) FROM events"
    with create_backup_path() as backup_path:
        with Cluster("recreated_source", 21590, workers=1) as source:
            source.run_sql("CREATE TABLE events (id int)")
            if IS_CONTROL:
                source.run_sql(definition)
            require_command(source, "backup", backup_path)
            source.run_sql(definition)
            source.run_sql("INSERT INTO events VALUES (1000); FLUSH")
            source_epoch = read_first_epoch(source)
        with Cluster("recreated_target", 21590, workers=1) as target:
            require_command(target, "restore", backup_path)
            target.run_sql(definition)
            read_first_epoch(target)
            for _ in range(source_epoch % EPOCHS_PER_RANGE + 1):
                target.run_sql("INSERT INTO events VALUES (1); FLUSH")
            outcome = read_first_epoch(target, f"FROM EPOCH {source_epoch}")
    print(f"FROM EPOCH {source_epoch}: expected 55000; actual: {outcome}")
    return isinstance(outcome, int)


run_main(has_bug)
