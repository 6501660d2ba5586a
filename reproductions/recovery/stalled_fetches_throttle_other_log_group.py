# Expected failure: PROMISE-854 (intermittent)
"""Exits 1 if the views of a log group without a majority delay the views of a healthy group on their worker.

The views of customs reset during the outage, and then wait for their first fetch. The views of pings keep their terms,
and each reads about 1.5 MB per second. With --control no view is reset.
"""

import sys
import threading
import time

from harness import Cluster
from recovery_support import IS_CONTROL, require_condition

STALLED_VIEW_COUNT, HEALTHY_VIEW_COUNT = 24, 20
OBSERVATION_SECONDS, MAX_STALENESS_MS = 25, 3500


def write_pings():
    with cluster.connect() as connection:
        while True:
            connection.execute(
                "INSERT INTO pings SELECT repeat(md5(n || now()::text), 32) FROM generate_series(1, 150) n"
            )
            time.sleep(0.1)


def get_max_staleness_ms(pattern):
    return cluster.run_sql(f"SELECT max(staleness_ms) FROM termflow.views WHERE view_name LIKE '{pattern}'")[0][0]


threading.excepthook = lambda _: None  # The writer ends with the cluster.
memory_options = {"heap_options": {"WORKER": ""}, "arguments": ["--memory", "worker=256MB"]}
with Cluster("stalled_fetches", 17780, workers=1, log_servers=6, **memory_options) as cluster:
    # Tables with consecutive ids start in different groups.
    cluster.run_sql("CREATE TABLE pings (payload text) WITH (partitions = 1)")
    cluster.run_sql("CREATE TABLE customs (amount int) WITH (partitions = 1)")
    for index in range(STALLED_VIEW_COUNT):
        cluster.run_sql(f"CREATE MATERIALIZED VIEW duties_{index} AS SELECT sum(amount) FROM customs")
    for index in range(HEALTHY_VIEW_COUNT):
        cluster.run_sql(f"CREATE MATERIALIZED VIEW payloads_{index} AS SELECT max(payload) FROM pings")
    threading.Thread(target=write_pings, daemon=True).start()
    time.sleep(3)
    cluster.kill_nodes("log-0", "log-1")
    time.sleep(2)
    for index in range(0 if IS_CONTROL else STALLED_VIEW_COUNT):
        cluster.run_sql(f"ALTER MATERIALIZED VIEW duties_{index} RESET")
    samples_ms = []
    deadline = time.time() + OBSERVATION_SECONDS
    while time.time() < deadline:
        samples_ms.append(get_max_staleness_ms("payloads%"))
        time.sleep(0.5)
    require_condition(get_max_staleness_ms("duties%") > 20_000, "the group of customs has failed")
median_ms = sorted(samples_ms)[len(samples_ms) // 2]
print(f"expected: the stalest view of pings is at most {MAX_STALENESS_MS} ms stale")
print(f"actual:   {median_ms} ms in the median, and {max(samples_ms)} ms at most")
sys.exit(median_ms > MAX_STALENESS_MS)
