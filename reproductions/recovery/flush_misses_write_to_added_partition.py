"""Exits 1 if a read after FLUSH lacks a write to an added partition, despite termflow.fail_suspended_reads.

The view is suspended at its state_limit during FLUSH, and resumes before the read. With --control the table has 8
partitions from the start.
"""

import sys
import time

from harness import Cluster, wait_until
from recovery_support import IS_CONTROL, get_view_status, require_condition

ROW_COUNT = 1_000_000

with Cluster("flush_added_partition", 17760, workers=1) as cluster:
    connection, warnings = cluster.connect(), []
    connection.execute(f"CREATE TABLE events (id int) WITH (partitions = {8 if IS_CONTROL else 1})")
    connection.execute(
        "CREATE MATERIALIZED VIEW ids WITH (state_limit = '4MB', freshness = '1 minute') "
        "AS SELECT count(DISTINCT id) AS id_count FROM events"
    )
    connection.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
    connection.execute("SET termflow.fail_suspended_reads = on")
    connection.execute("SET termflow.write_id = 'loader:1'")
    connection.execute("INSERT INTO events VALUES (1)")
    connection.execute("FLUSH")
    # The view leaves the default epoch interval, so that it commits no epoch between ALTER TABLE and the write.
    time.sleep(8)
    connection.execute("ALTER TABLE events SET (partitions = 8)")
    connection.execute("SET termflow.write_id = 'loader:2'")
    connection.execute(f"INSERT INTO events SELECT generate_series(1, {ROW_COUNT})")
    require_condition(
        not connection.execute("SHOW termflow.last_write").fetchone()[0].startswith("0:"),
        "the write is not in partition 0",
    )
    connection.execute("FLUSH")
    require_condition(get_view_status(cluster, "ids")[0] == "SUSPENDED", "the view is suspended")
    cluster.run_sql("ALTER MATERIALIZED VIEW ids RESET (state_limit)")
    require_condition(
        wait_until(lambda: get_view_status(cluster, "ids")[0] != "SUSPENDED", 30, 0.01), "the view resumes"
    )
    ((id_count,),) = connection.execute("TABLE ids")
print(f"expected: a warning of FLUSH, and {ROW_COUNT} ids\nactual:   the warnings {warnings}, and {id_count} ids")
sys.exit(id_count != ROW_COUNT)
