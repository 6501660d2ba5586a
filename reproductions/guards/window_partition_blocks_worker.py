# Expected failure: HANG-685 (intermittent)
"""P4, B7, P7: one view that ranks 6.5 million ordinary rows blocks the thread of its worker, so other views
stop committing.

Four workers of 1 GB each run one light view on another table. The script ends at the first delay above
MAX_STALENESS_SECONDS. With --observe it runs for 400 s, and prints the resets of all views.
With --control the window has 10,000 partitions instead of one.
"""

import sys
import threading
import time

from harness import wait_until
from limits_support import IS_CONTROL, LightViews, create_cluster, insert_series

ROW_COUNT, MAX_STALENESS_SECONDS = 6_500_000, 5
OBSERVATION_SECONDS = 400 if "--observe" in sys.argv else 140
PARTITION_CLAUSE = "PARTITION BY player_id % 10000" if IS_CONTROL else ""

with (
    create_cluster("window-partition", 15200, memory="worker=1GB,log=1GB,frontend=1GB,coordinator=512MB") as cluster,
    LightViews(cluster) as light_views,
):
    cluster.run_sql("CREATE TABLE scores (player_id bigint, score bigint, name text)")
    insert_series(cluster, "scores", "i, (i * 48271) % 1000003, 'player ' || i", ROW_COUNT)
    statement = (
        "CREATE MATERIALIZED VIEW ranking AS SELECT player_id, name, "
        f"rank() OVER ({PARTITION_CLAUSE} ORDER BY score DESC) FROM scores"
    )
    start_time, results = time.time(), []
    threading.Thread(
        target=lambda: results.append(cluster.try_sql(statement, OBSERVATION_SECONDS)), daemon=True
    ).start()

    def is_delayed():
        return light_views.get_maximum_seconds("staleness", start_time) > MAX_STALENESS_SECONDS

    wait_until(lambda: results or ("--observe" not in sys.argv and is_delayed()), OBSERVATION_SECONDS + 5)
    time.sleep(10 if is_delayed() else 1)
    light_resets = light_views.list_resets()
    has_bug = is_delayed() or bool(light_resets)
    print(
        f"expected: the light views keep their term, and stay under {MAX_STALENESS_SECONDS} s of "
        f"staleness (P4 allows 2 s of delay)"
    )
    print(
        f"actual: after {time.time() - start_time:.0f} s, {light_views.format_summary(start_time)}; "
        f"{light_resets=}; CREATE returned {results}"
    )
    print(
        "resets of ranking:",
        cluster.try_sql(
            "SELECT term, cause FROM termflow.resets WHERE view_name = 'ranking' AND term > 1 ORDER BY term"
        ),
    )
sys.exit(1 if has_bug else 0)
