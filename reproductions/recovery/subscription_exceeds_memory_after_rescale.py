"""Exits 1 if a change of parallelism ends the subscription to a large view with 53200, although only 10 rows changed."""
from recovery_support import *

ROW_COUNT = 400_000


def read_epochs(connection, statement, on_epoch):
    """Calls on_epoch(epoch, row_count) after each epoch until it returns True. Returns the error, if any."""
    connection.pgconn.send_query(f"COPY ({statement}) TO STDOUT".encode())
    result, row_count = connection.pgconn.get_result(), 0
    while result.status == psycopg.pq.ExecStatus.COPY_OUT:
        size, line = connection.pgconn.get_copy_data(0)
        if size < 0:
            result = connection.pgconn.get_result()
            break
        epoch, weight = map(int, bytes(line).split(b"\t")[:2])
        row_count += weight != 0
        if weight == 0:
            if on_epoch(epoch, row_count):
                connection.close()
                return None
            row_count = 0
    error = psycopg.errors.error_from_result(result)
    return f"{error.sqlstate} {error}"


with Cluster("subscription_memory", 17620, workers=3, heap_options={"FRONTEND": ""}, arguments=["--memory", "frontend=256MB"]) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE notes (id int, body text)")
    for first in range(0, ROW_COUNT, 20_000):
        connection.execute(f"INSERT INTO notes SELECT n, repeat(md5(n::text), 16) FROM generate_series({first}, {first + 19_999}) n")
    connection.execute("CREATE MATERIALIZED VIEW latest_notes WITH (parallelism = 2) AS SELECT id, max(body) AS body FROM notes GROUP BY id")
    epochs = []

    def handle_epoch(epoch, row_count):
        """Triggers the bug after the snapshot, and then follows the view until the inserted row and 5 more epochs have arrived."""
        epochs.append((epoch, row_count))
        if len(epochs) == 5:
            if not IS_CONTROL:
                connection.execute("ALTER MATERIALIZED VIEW latest_notes SET (parallelism = 3)")
            connection.execute("INSERT INTO notes SELECT -n, 'new' FROM generate_series(1, 10) n")
            connection.execute("FLUSH")
        return sum(count for _, count in epochs[:-5]) == ROW_COUNT + 10

    error = read_epochs(cluster.connect(), "SUBSCRIBE latest_notes", handle_epoch)
    require_condition(epochs and epochs[0][1] == ROW_COUNT, f"the snapshot arrives: {error}")
    print("epochs and their row counts:", epochs)
    if error:
        print("first error:", error)
        error = read_epochs(cluster.connect(), f"SUBSCRIBE latest_notes FROM EPOCH {epochs[-1][0]}", handle_epoch)
print(f"expected: the subscription or its resumption delivers the 10 new rows\nactual:   {error or 'it does'}")
sys.exit(error is not None)
