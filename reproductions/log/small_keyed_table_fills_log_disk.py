"""Exits 1 if updates of a keyed table with one large row fill the log's disk, and stop the writes to all tables for good."""
from recovery_support import *

UPDATE_COUNT, BODY_BYTES = 3000, 3200 if IS_CONTROL else 320_000

with Cluster("one_large_row", 17650, workers=1, arguments=["--disk", "log=1GB"]) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE events (id int)")
    connection.execute("CREATE TABLE documents (id int PRIMARY KEY, version int, body text)")
    connection.execute(f"INSERT INTO documents SELECT 1, 0, string_agg(md5(n::text), '') FROM generate_series(1, {BODY_BYTES // 32}) n")
    try:
        for index in range(UPDATE_COUNT):
            connection.execute("UPDATE documents SET version = version + 1 WHERE id = 1")
    except psycopg.errors.DiskFull as error:
        print(f"update {index}: {error}")
    is_writable = wait_until(lambda: cluster.run_sql("INSERT INTO events VALUES (1)"), 20)
    print("delete:", cluster.try_sql("DELETE FROM documents"))
    result = cluster.try_sql("INSERT INTO events VALUES (2)")
print(f"expected: a table of {BODY_BYTES} bytes leaves the other table writable\nactual:   {result}")
sys.exit(not is_writable)
