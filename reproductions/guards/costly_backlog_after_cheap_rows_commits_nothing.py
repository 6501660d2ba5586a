"""Exits 1 if a view commits nothing for 20 s, because the costly rows of its backlog get the row limit of the cheap rows before them.

With --control the backlog has no cheap rows.
"""
from guards_support import *

MAX_COMMIT_GAP_SECONDS = 20

with Cluster("costly_backlog", 18910, workers=1) as cluster:
    cluster.run_sql("CREATE TABLE events (k bigint, repeat_count int) WITH (partitions = 1)")
    with cluster.connect() as connection:
        for _ in range(0 if IS_CONTROL else 100):
            connection.execute("INSERT INTO events SELECT k, 1 FROM generate_series(1, 10000) AS k")
        # A row takes about 0.3 ms, so each statement takes well under a second, and all of them minutes.
        for first in range(100_000, 700_000, 1000):
            connection.execute(f"INSERT INTO events SELECT k, 20000 FROM generate_series({first}, {first + 999}) AS k")
    definition = "CREATE MATERIALIZED VIEW digests AS SELECT max(md5(repeat(k::text, repeat_count))) FROM events"
    threading.Thread(target=cluster.try_sql, args=(definition, 120), daemon=True).start()

    def get_epoch():
        return cluster.run_sql("SELECT coalesce(max(committed_epoch), 0) FROM termflow.views")[0][0]

    if not wait_until(get_epoch, 30):
        raise RuntimeError("the view has not committed its first epoch")
    has_committed, deadline = True, time.time() + 25
    while has_committed and time.time() < deadline:
        epoch = get_epoch()
        has_committed = wait_until(lambda: get_epoch() > epoch, MAX_COMMIT_GAP_SECONDS)
    print(cluster.run_sql("SELECT state, committed_epoch FROM termflow.views"))
    cluster.kill_nodes(*cluster.list_nodes())
print(f"expected: a commit at least every {MAX_COMMIT_GAP_SECONDS} s; actual: {has_committed=}")
sys.exit(not has_committed)
