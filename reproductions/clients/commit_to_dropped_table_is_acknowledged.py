"""Exits 1 if COMMIT or COPY is acknowledged after its table was archived and dropped, so that its row is in no table."""
import sys
from harness import *
from clients_support import *

ATTEMPT_COUNT = 5


def rotate_table(connection):
    for statement in ["ALTER TABLE events RENAME TO old_events", "CREATE TABLE events (id int)",
                      "INSERT INTO archive SELECT * FROM old_events", "DROP TABLE old_events"]:
        connection.execute(statement)


def write_in_block(connection, row_id, before_commit):
    with connection.transaction():
        connection.execute(f"INSERT INTO events VALUES ({row_id})")
        before_commit()


def write_with_copy(connection, row_id, before_commit):
    with connection.cursor().copy("COPY events FROM STDIN") as copy:
        copy.write_row([row_id])
        before_commit()


with exit_on_setup_failure(), Cluster("commit_to_dropped_table", 17640, workers=1) as cluster:
    writer, operator = cluster.connect(), cluster.connect()
    operator.execute("CREATE TABLE events (id int)")
    operator.execute("CREATE TABLE archive (id int)")
    acknowledged_ids = []
    for row_id, write_row in enumerate([write_in_block, write_with_copy] * ATTEMPT_COUNT):
        try:
            write_row(writer, row_id, lambda: IS_CONTROL or rotate_table(operator))
            acknowledged_ids.append(row_id)
        except psycopg.Error as error:
            print(f"row {row_id} was refused with {error.sqlstate}")
        if IS_CONTROL:
            rotate_table(operator)
    stored_ids = [row[0] for row in cluster.run_sql("SELECT id FROM events UNION ALL SELECT id FROM archive ORDER BY 1")]
    print(f"expected={acknowledged_ids} actual={stored_ids}")
sys.exit(stored_ids != acknowledged_ids)
