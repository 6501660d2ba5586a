"""Exits 1 if the subscription to a large view with text ends with 53200 right after its snapshot, because a few rows are being inserted."""
import threading
from recovery_support import *

ROW_COUNT, EPOCH_COUNT = 400_000, 3

with Cluster("snapshot_memory", 17660, workers=3, heap_options={"FRONTEND": ""}, arguments=["--memory", "frontend=256MB"]) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE notes (id int, body text)")
    for first in range(0, ROW_COUNT, 20_000):
        connection.execute(f"INSERT INTO notes SELECT n, repeat(md5(n::text), 16) FROM generate_series({first}, {first + 19_999}) n")
    connection.execute("CREATE MATERIALIZED VIEW latest_notes WITH (parallelism = 2) AS SELECT id, max(body) AS body FROM notes GROUP BY id")
    stop_event = threading.Event()

    def insert_rows():
        first_id = ROW_COUNT
        while not IS_CONTROL and not stop_event.wait(0.1):
            connection.execute(f"INSERT INTO notes SELECT n, 'new' FROM generate_series({first_id}, {first_id + 9}) n")
            first_id += 10

    (writer := threading.Thread(target=insert_rows)).start()
    subscriber = cluster.connect()
    subscriber.pgconn.send_query(b"COPY (SUBSCRIBE latest_notes) TO STDOUT")
    require_condition(subscriber.pgconn.get_result().status == psycopg.pq.ExecStatus.COPY_OUT, "the subscription starts")
    # The snapshot must take a few epochs, also on a fast machine.
    time.sleep(3)
    row_counts, error = [0], None
    while len(row_counts) <= EPOCH_COUNT and not error:
        size, line = subscriber.pgconn.get_copy_data(0)
        if size < 0:
            error = psycopg.errors.error_from_result(subscriber.pgconn.get_result())
        elif bytes(line).split(b"\t")[1] == b"0":
            row_counts.append(0)
        else:
            row_counts[-1] += 1
    stop_event.set()
    writer.join()
    require_condition(len(row_counts) > 1, f"the snapshot arrives: {error}")
print(f"expected: {EPOCH_COUNT} epochs\nactual:   epochs with the row counts {row_counts[:-1]}", *([error.sqlstate, error] if error else []))
sys.exit(error is not None)
