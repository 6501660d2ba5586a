"""Exits 1 if a restored cluster accepts a subscriber's epoch of the source cluster, in which the view had other rows."""
from operator_support import *

LATER_DEFINITION = "CREATE MATERIALIZED VIEW later AS SELECT sum(id) FROM events"


def has_bug():
    with create_backup_path() as backup_path:
        with Cluster("subscribed_source", 21490, workers=1) as source:
            source.run_sql("CREATE TABLE events (id int); CREATE MATERIALIZED VIEW total AS SELECT sum(id) FROM events")
            require_command(source, "backup", backup_path)
            source.run_sql(LATER_DEFINITION)
            source.run_sql("INSERT INTO events VALUES (1000); FLUSH")
            source_epoch = read_first_epoch(source)
            later_epoch = read_first_epoch(source, view_name="later")
        with Cluster("subscribed_target", 21490, workers=1) as target:
            require_command(target, "restore", backup_path)
            target_epoch = read_first_epoch(target)
            target.run_sql(LATER_DEFINITION)
            read_first_epoch(target, view_name="later")
            for _ in range(max(source_epoch % EPOCHS_PER_RANGE, later_epoch % EPOCHS_PER_RANGE) + 1):
                target.run_sql("INSERT INTO events VALUES (1); FLUSH")
            own_outcome = read_first_epoch(target, f"FROM EPOCH {target_epoch}")
            source_outcome = "55000" if IS_CONTROL else read_first_epoch(target, f"FROM EPOCH {source_epoch}")
            later_outcome = "55000" if IS_CONTROL else read_first_epoch(target, f"FROM EPOCH {later_epoch}", "later")
    expected, actual = (target_epoch + 1, "55000", "55000"), (own_outcome, source_outcome, later_outcome)
    print(f"expected={expected} actual={actual}")
    return actual != expected


run_main(has_bug)
