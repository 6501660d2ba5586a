"""Exits 1 if 24 views with window aggregates over one partition of 16,000 rows exhaust a worker of 256 MB.

With --control the same rows form 100 partitions.
"""
from operator_support import *

VIEW_COUNT, ROW_COUNT = 24, 16000
PARTITION_COUNT = 100 if IS_CONTROL else 1


def has_bug():
    with Cluster("segment_trees", 24000, workers=1, heap_options={"WORKER": ""}, arguments=["--memory", "worker=256MB"]) as cluster:
        cluster.run_sql("CREATE TABLE loads (route int, minute int, price numeric(30, 3), weight float8) WITH (partitions = 1)")
        cluster.run_sql("CREATE TABLE pings (id int)")
        cluster.run_sql("CREATE MATERIALIZED VIEW light AS SELECT count(*) FROM pings")
        for index in range(VIEW_COUNT):
            cluster.run_sql(f"CREATE MATERIALIZED VIEW moving_{index} AS SELECT minute, sum(price) OVER w, avg(weight) OVER w, max(price) OVER w, "
                            f"stddev(price) OVER w FROM loads WINDOW w AS (PARTITION BY route ORDER BY minute RANGE {100 + index} PRECEDING)")
        for step in (1, 51):
            cluster.run_sql("FLUSH", 120)
            cluster.run_sql(f"INSERT INTO loads SELECT n % {PARTITION_COUNT}, n, n * 1.125, n * 0.25 FROM generate_series(1, {ROW_COUNT}, {step}) AS n")
        flush = threading.Thread(target=cluster.try_sql, args=("FLUSH", 120), daemon=True)
        flush.start()
        max_staleness_millis, failures = 0, []
        while flush.is_alive() and not failures and max_staleness_millis < 10000:
            time.sleep(0.2)
            views = cluster.run_sql("SELECT view_name, term, state, staleness_ms FROM termflow.views")
            max_staleness_millis = max(max_staleness_millis, *(view[3] or 0 for view in views if view[0] == "light"))
            failures = [view for view in views if view[1] > 1 or view[2] != "RUNNING"]
        print(f"{max_staleness_millis=} {failures=}")
        if os.environ.get("SHOW_HEAP"):
            print(read_class_histogram(cluster.find_pid("worker-0"))[:1200])
        cluster.kill_nodes(*cluster.list_nodes())
        return bool(failures) or max_staleness_millis >= 10000


run_main(has_bug)
