"""Exits 1 if staleness_ms of a view with a backlog is understated after a change of the coordinator leader.

The view lacks rows that were acknowledged over 20 s ago, before and after the change. With --control the leader
stays.
"""

import sys
import time

from harness import Cluster, wait_until
from recovery_support import IS_CONTROL, require_condition

STATEMENT_COUNT, ROWS_PER_STATEMENT, BACKLOG_AGE_SECONDS = 200, 4000, 20


def get_staleness_seconds():
    return cluster.run_sql("SELECT staleness_ms FROM termflow.views")[0][0] / 1000


with Cluster("backlog_staleness", 17740, workers=1, coordinators=3) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE events (id int) WITH (partitions = 1)")
    connection.execute(
        "CREATE MATERIALIZED VIEW digests WITH (parallelism = 1) AS "
        "SELECT count(*) AS row_count, max(md5(repeat(id::text, 10000))) AS digest FROM events"
    )
    for index in range(STATEMENT_COUNT):
        first_id = index * ROWS_PER_STATEMENT
        connection.execute(f"INSERT INTO events SELECT {first_id} + generate_series(1, {ROWS_PER_STATEMENT})")
    acknowledged_time = time.time()
    time.sleep(BACKLOG_AGE_SECONDS)
    require_condition(get_staleness_seconds() > BACKLOG_AGE_SECONDS, "the view reports its backlog")
    if not IS_CONTROL:
        ((leader_id,),) = cluster.run_sql("SELECT node_id FROM termflow.nodes WHERE role = 'coordinator' AND is_leader")
        cluster.kill_nodes(leader_id)
    min_staleness_seconds = time.time() - acknowledged_time
    staleness_seconds = wait_until(get_staleness_seconds, 30)
    ((row_count,),) = cluster.run_sql("SELECT row_count FROM digests")
    require_condition(row_count < STATEMENT_COUNT * ROWS_PER_STATEMENT, "the view still has a backlog")
print(f"expected: a staleness of at least {min_staleness_seconds:.1f} s")
print(f"actual:   {staleness_seconds:.1f} s, with {row_count} of {STATEMENT_COUNT * ROWS_PER_STATEMENT} rows")
sys.exit(staleness_seconds < min_staleness_seconds - 1)
