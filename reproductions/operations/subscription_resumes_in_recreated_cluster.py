"""Exits 1 if a cluster that was created again without a backup accepts a subscriber's epoch of the previous cluster."""
from operator_support import *

SCHEMA = "CREATE TABLE events (id int); CREATE MATERIALIZED VIEW total AS SELECT sum(id) FROM events"


def has_bug():
    with create_backup_path() as backup_path:
        with Cluster("subscribed_source", 21490, workers=1) as source:
            source.run_sql(SCHEMA)
            if IS_CONTROL:
                require_command(source, "backup", backup_path)
            for _ in range(30):
                source.run_sql("INSERT INTO events VALUES (1000); FLUSH")
            source_epoch = read_first_epoch(source)
        with Cluster("subscribed_target", 21490, workers=1) as target:
            if IS_CONTROL:
                require_command(target, "restore", backup_path)
            else:
                target.run_sql(SCHEMA)
            read_first_epoch(target)  # Epochs are retained from the first subscription on.
            for _ in range(source_epoch % EPOCHS_PER_RANGE + 1):
                target.run_sql("INSERT INTO events VALUES (1); FLUSH")
            outcome = read_first_epoch(target, f"FROM EPOCH {source_epoch}")
    print(f"expected: 55000 for epoch {source_epoch}; actual: {outcome}")
    return outcome != "55000"


run_main(has_bug)
