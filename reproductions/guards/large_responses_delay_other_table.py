"""Exits 1 if one INSERT under 60 slow join views delays a light view of another table by over 2 s (P4, B7).

With --control the light view's writes stay below 256 KiB.
"""
from operator_support import *

ROW_COUNT = 500 if IS_CONTROL else 2000


def measure_delay_seconds(cluster, write_count):
    cluster.run_sql(f"INSERT INTO light SELECT n, repeat(md5(n::text), 8) FROM generate_series(1, {ROW_COUNT}) n")
    start = time.time()
    wait_until(lambda: cluster.run_sql("SELECT count FROM light_total", 3) == [(write_count * ROW_COUNT,)], 10, 0.05)
    return round(time.time() - start, 1)


def has_bug():
    with Cluster("burst", 24000, workers=1, heap_options={"WORKER": ""}, arguments=["--memory", "worker=256MB"]) as cluster:
        cluster.run_sql("CREATE TABLE light (id int, body text) WITH (partitions = 1)")
        cluster.run_sql("CREATE MATERIALIZED VIEW light_total WITH (parallelism = 1) AS SELECT count(*), max(body) FROM light")
        cluster.run_sql("CREATE TABLE events (id int, k int, body text)")
        cluster.run_sql("CREATE TABLE zones (k int, z int)")
        cluster.run_sql("INSERT INTO zones SELECT 1, n FROM generate_series(1, 3000) n")
        for index in range(60):
            cluster.run_sql(f"CREATE MATERIALIZED VIEW slow_{index} WITH (parallelism = 1) AS "
                            "SELECT count(*), max(length(body) + z) FROM events JOIN zones USING (k)")
        idle_seconds = measure_delay_seconds(cluster, 1)
        cluster.run_sql("INSERT INTO events SELECT n, 1, repeat(md5(n::text), 8) FROM generate_series(1, 16000) n")
        delays = []
        for write_count in (2, 3):
            time.sleep(0.5)
            delays.append(measure_delay_seconds(cluster, write_count))
        print(f"{idle_seconds=} {delays=}")
        cluster.kill_nodes(*cluster.list_nodes())
        return max(delays) > idle_seconds + 2


run_main(has_bug)
