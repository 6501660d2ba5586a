# Expected failure: PROMISE-851 (intermittent)
"""Exits 1 if a log group without a majority stalls a view on views that reads no partition of that group.

board joins two views of pings. report joins one of those with a view of customs, whose only partition is in the group
that fails. With --control report does not exist.
"""

import sys
import threading
import time

from harness import Cluster
from recovery_support import IS_CONTROL, require_condition

OBSERVATION_SECONDS, MAX_STALENESS_MS, WRITER_COUNT = 30, 5000, 4


def write_pings():
    with cluster.connect() as connection:
        while True:
            connection.execute("INSERT INTO pings VALUES (1)")


threading.excepthook = lambda _: None  # The writers end with the cluster.
with Cluster("log_group_cut", 17720, workers=3, log_servers=6) as cluster:
    # Tables with consecutive ids start in different groups.
    cluster.run_sql("CREATE TABLE pings (truck int) WITH (partitions = 1)")
    cluster.run_sql("CREATE TABLE customs (amount int) WITH (partitions = 1)")
    cluster.run_sql("CREATE TABLE trucks (truck int PRIMARY KEY)")
    cluster.run_sql("INSERT INTO trucks VALUES (1)")
    # Each level delays the fetch of active_pings, relative to that of all_pings, by one commit.
    cluster.run_sql("CREATE MATERIALIZED VIEW known_trucks AS SELECT truck FROM trucks")
    cluster.run_sql("CREATE MATERIALIZED VIEW leased_trucks AS SELECT truck FROM known_trucks")
    cluster.run_sql("CREATE MATERIALIZED VIEW active_trucks AS SELECT truck FROM leased_trucks")
    cluster.run_sql(
        "CREATE MATERIALIZED VIEW active_pings AS "
        "SELECT count(*) AS active_count FROM pings JOIN active_trucks USING (truck)"
    )
    cluster.run_sql("CREATE MATERIALIZED VIEW all_pings AS SELECT count(*) AS total_count FROM pings")
    cluster.run_sql("CREATE MATERIALIZED VIEW duties AS SELECT sum(amount) AS amount FROM customs")
    cluster.run_sql("CREATE MATERIALIZED VIEW board AS SELECT * FROM active_pings, all_pings")
    if not IS_CONTROL:
        cluster.run_sql("CREATE MATERIALIZED VIEW report AS SELECT * FROM all_pings, duties")
    for _ in range(WRITER_COUNT):
        threading.Thread(target=write_pings, daemon=True).start()
    time.sleep(3)
    cluster.kill_nodes("log-0", "log-1")
    max_staleness_ms = {}
    deadline = time.time() + OBSERVATION_SECONDS
    while time.time() < deadline:
        for view_name, staleness_ms in cluster.run_sql("SELECT view_name, staleness_ms FROM termflow.views"):
            max_staleness_ms[view_name] = max(max_staleness_ms.get(view_name, 0), staleness_ms)
        time.sleep(0.25)
    input_staleness_ms = max(max_staleness_ms[name] for name in ("active_pings", "all_pings"))
    require_condition(
        max_staleness_ms["duties"] > 20_000 and input_staleness_ms < MAX_STALENESS_MS,
        f"only the group of customs fails: {max_staleness_ms}",
    )
print(f"expected: board is at most {MAX_STALENESS_MS} ms stale")
print(f"actual:   board was {max_staleness_ms['board']} ms stale, and its inputs {input_staleness_ms} ms")
sys.exit(max_staleness_ms["board"] > MAX_STALENESS_MS)
