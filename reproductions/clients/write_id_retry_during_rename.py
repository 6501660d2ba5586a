"""Exits 1 if a table rotation without any fault makes writers that retry with their write id store a row twice, or loses one."""
from recovery_support import *
import collections, threading

ROTATION_COUNT, WRITER_COUNT = 30, 6
with Cluster("write_id_rename", 17620, workers=1) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE events (writer int, sequence int)")
    stop_event, errors, acknowledged_counts = threading.Event(), collections.Counter(), {}

    def write_rows(writer):
        writer_connection, sequence = cluster.connect(), 1
        while True:
            try:
                writer_connection.execute(f"SET termflow.write_id = 'writer{writer}:{sequence}'")
                writer_connection.execute(f"INSERT INTO events VALUES ({writer}, {sequence})")
            except psycopg.Error as error:
                errors[error.sqlstate] += 1
                time.sleep(0.01)
                continue
            acknowledged_counts[writer] = sequence
            sequence += 1
            if stop_event.is_set():
                return

    threads = [threading.Thread(target=write_rows, args=(writer,), daemon=True) for writer in range(WRITER_COUNT)]
    for thread in threads:
        thread.start()
    tables = ["events", "archive"]
    connection.execute("CREATE TABLE archive (writer int, sequence int)")
    for index in range(0 if IS_CONTROL else ROTATION_COUNT):
        time.sleep(0.2)
        connection.execute(f"ALTER TABLE events RENAME TO events_{index}")
        connection.execute("CREATE TABLE events (writer int, sequence int)")
        if index % 2:
            connection.execute(f"INSERT INTO archive SELECT * FROM events_{index}")
            connection.execute(f"DROP TABLE events_{index}")
        else:
            tables.append(f"events_{index}")
    time.sleep(1)
    stop_event.set()
    for thread in threads:
        thread.join(30)
    copies = collections.Counter(row for table in tables for row in cluster.run_sql(f"SELECT * FROM {table}"))
duplicates = [row for row, count in copies.items() if count > 1]
print(f"expected: {sum(acknowledged_counts.values())} rows, no duplicate\nactual:   {copies.total()} rows, duplicates {duplicates[:8]}; errors {dict(errors)}")
sys.exit(bool(duplicates) or copies.total() != sum(acknowledged_counts.values()))
