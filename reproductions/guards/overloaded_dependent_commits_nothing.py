# Expected failure: HANG-14
"""Exits 1 if a view that cannot keep up with its input view commits nothing for 20 s, instead of advancing slowly."""
from guards_support import *

MAX_COMMIT_GAP_SECONDS = 20

with Cluster("overloaded_dependent", 18930, workers=1) as cluster:
    cluster.run_sql("CREATE TABLE events (k bigint) WITH (partitions = 1)")
    cluster.run_sql("CREATE MATERIALIZED VIEW keys AS SELECT k FROM events")
    cluster.run_sql(f"CREATE MATERIALIZED VIEW digests AS SELECT max(md5(repeat(k::text, 20000))) FROM {'events' if IS_CONTROL else 'keys'}")
    with cluster.connect() as connection:
        for first in range(100_000, 1_100_000, 2000):
            connection.execute(f"INSERT INTO events SELECT generate_series({first}, {first + 1999})")

    def get_epoch():
        return cluster.run_sql("SELECT committed_epoch FROM termflow.views WHERE view_name = 'digests'")[0][0]

    has_committed, deadline = True, time.time() + 90
    while has_committed and time.time() < deadline:
        epoch = get_epoch()
        has_committed = wait_until(lambda: get_epoch() > epoch, MAX_COMMIT_GAP_SECONDS)
    cluster.kill_nodes(*cluster.list_nodes())
print(f"expected: a commit at least every {MAX_COMMIT_GAP_SECONDS} s; actual: {has_committed=}")
sys.exit(not has_committed)
