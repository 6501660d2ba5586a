"""Exits 1 if a client that lost a response stores its row twice by repeating the write id after a table rotation."""
from log_support import *

with Cluster("write_id_rotation", 17620, workers=1) as cluster:
    def insert_row():
        return execute_with_write_id(cluster, "loader:1", "INSERT INTO events VALUES (1)")

    cluster.run_sql("CREATE TABLE events (id int)")
    require_result(insert_row() == "INSERT 0 1", "the first write failed")  # The server cannot tell whether this response arrives.
    if IS_CONTROL:
        cluster.run_sql("CREATE TABLE old_events (id int)")
    else:
        cluster.run_sql("ALTER TABLE events RENAME TO old_events")
        cluster.run_sql("CREATE TABLE events (id int)")
    retry_result = insert_row()
    rows = cluster.run_sql("SELECT 'old_events', id FROM old_events UNION ALL SELECT 'events', id FROM events")
print(f"expected: one row; actual: {rows}, after the retry returned {retry_result}")
sys.exit(len(rows) != 1)
