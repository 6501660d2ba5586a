"""Exits 1 if a read after FLUSH lacks a write to an added partition, despite termflow.fail_suspended_reads.

The view is suspended at its state_limit before the partition is added, and resumes between FLUSH and the read. With
--control the table has 8 partitions from the start.
"""

import sys

from harness import Cluster, wait_until
from recovery_support import IS_CONTROL, get_view_status, require_condition, wait_for_state

INITIAL_ROW_COUNT, ROW_COUNT = 300_000, 2_000_000

with Cluster("flush_added_partition", 17760, workers=1) as cluster:
    connection, warnings = cluster.connect(), []
    connection.execute(f"CREATE TABLE events (id int) WITH (partitions = {8 if IS_CONTROL else 1})")
    connection.execute("SET termflow.write_id = 'loader:1'")
    connection.execute(f"INSERT INTO events SELECT generate_series(1, {INITIAL_ROW_COUNT})")
    connection.execute("CREATE MATERIALIZED VIEW ids AS SELECT count(DISTINCT id) AS id_count FROM events")
    connection.execute("ALTER MATERIALIZED VIEW ids SET (state_limit = '1MB')")
    require_condition(wait_for_state(cluster, "ids", "SUSPENDED"), "the view is suspended")

    connection.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
    connection.execute("SET termflow.fail_suspended_reads = on")
    connection.execute("ALTER TABLE events SET (partitions = 8)")
    connection.execute("SET termflow.write_id = 'loader:2'")
    connection.execute(f"INSERT INTO events SELECT generate_series(1, {ROW_COUNT})")
    (position,) = connection.execute("SHOW termflow.last_write").fetchone()
    require_condition(not position.startswith("0:"), "the write is not in partition 0")
    connection.execute("FLUSH")
    cluster.run_sql("ALTER MATERIALIZED VIEW ids RESET (state_limit)")
    has_resumed = wait_until(lambda: get_view_status(cluster, "ids")[0] != "SUSPENDED", 30, 0.01)
    require_condition(has_resumed, "the view resumes")
    (id_count,) = connection.execute("TABLE ids").fetchone()
print(f"expected: a warning of FLUSH, and {ROW_COUNT} ids\nactual:   the warnings {warnings}, and {id_count} ids")
sys.exit(id_count != ROW_COUNT or not warnings)
