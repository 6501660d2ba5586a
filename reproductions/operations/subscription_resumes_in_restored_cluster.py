"""Exits 1 if a restored cluster accepts a subscriber's epoch of the source cluster, in which the view had other rows."""
from operator_support import *


def read_first_epoch(cluster, clause=""):
    """Returns the first epoch number of a subscription, or its SQLSTATE."""
    connection = cluster.connect().pgconn
    try:
        connection.send_query(f"COPY (SUBSCRIBE total {clause}) TO STDOUT".encode())
        result = connection.get_result()
        if result.status != psycopg.pq.ExecStatus.COPY_OUT:
            return result.error_field(psycopg.pq.DiagnosticField.SQLSTATE).decode()
        while not (line := bytes(connection.get_copy_data(0)[1])):
            pass
        return int(line.split()[0])
    finally:
        connection.finish()


def has_bug():
    with create_backup_path() as backup_path:
        with Cluster("subscribed_source", 21490, workers=1) as source:
            source.run_sql("CREATE TABLE events (id int); CREATE MATERIALIZED VIEW total AS SELECT sum(id) FROM events")
            require_command(source, "backup", backup_path)
            source.run_sql("INSERT INTO events VALUES (1000); FLUSH")
            source_epoch = read_first_epoch(source)
        with Cluster("subscribed_target", 21490, workers=1) as target:
            require_command(target, "restore", backup_path)
            target_epoch = read_first_epoch(target)
            for _ in range(source_epoch + 1):
                target.run_sql("INSERT INTO events VALUES (1); FLUSH")
            own_outcome = read_first_epoch(target, f"FROM EPOCH {target_epoch}")
            source_outcome = "55000" if IS_CONTROL else read_first_epoch(target, f"FROM EPOCH {source_epoch}")
    print(f"expected {target_epoch + 1} and 55000; actual: {own_outcome} and {source_outcome}")
    return (own_outcome, source_outcome) != (target_epoch + 1, "55000")


run_main(has_bug)
