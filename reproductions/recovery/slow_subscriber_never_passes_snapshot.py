"""Exits 1 if a subscriber that reads its snapshot steadily for over 120 s is ended with 55000 instead of receiving the next epoch."""
from recovery_support import *

ROW_COUNT, SNAPSHOT_SECONDS = 200_000, 5 if IS_CONTROL else 150

with Cluster("slow_snapshot", 17640, workers=2) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE notes (id int, body text)")
    for first in range(0, ROW_COUNT, 20_000):
        connection.execute(f"INSERT INTO notes SELECT n, repeat(md5(n::text), 16) FROM generate_series({first}, {first + 19_999}) n")
    connection.execute("CREATE MATERIALIZED VIEW all_notes AS SELECT id, body FROM notes")
    subscriber_connection = cluster.connect()
    subscriber = subscriber_connection.pgconn
    subscriber.send_query(b"COPY (SUBSCRIBE all_notes) TO STDOUT")
    require_condition(subscriber.get_result().status == psycopg.pq.ExecStatus.COPY_OUT, "the subscription starts")
    start_time, row_count, epoch_count, error = time.time(), 0, 0, None
    while epoch_count < 2 and not error:
        size, line = subscriber.get_copy_data(0)
        if size < 0:
            error = psycopg.errors.error_from_result(subscriber.get_result())
        elif bytes(line).split(b"\t")[1] == b"0":
            epoch_count += 1
        elif (row_count := row_count + 1) % 1000 == 0:
            time.sleep(max(0, start_time + SNAPSHOT_SECONDS * row_count / ROW_COUNT - time.time()))
print(f"expected: an epoch follows the snapshot\nactual:   {row_count} rows and {epoch_count} epochs", *([error.sqlstate, error] if error else []))
sys.exit(error is not None)
