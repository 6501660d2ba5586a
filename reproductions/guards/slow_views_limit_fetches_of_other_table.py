"""Exits 1 if 30 slow views with a backlog delay the views of another table, which receives 2 MB/s, by over 5 s (B7, P4), or end a worker.

With --control, the slow views receive no input.
"""
from operator_support import *

SLOW_VIEW_COUNT, HEALTHY_VIEW_COUNT = 30, 30


def measure_staleness_ms(cluster, sample_count):
    """Returns the greatest staleness of the healthy views, once per second."""
    samples = []
    for _ in range(sample_count):
        time.sleep(1)
        samples.append(cluster.run_sql("SELECT coalesce(max(staleness_ms), 0) FROM termflow.views WHERE view_name LIKE 'healthy%'")[0][0])
    return samples


def write_rows(cluster, is_stopped):
    while not is_stopped.wait(0.15):
        cluster.try_sql("INSERT INTO positions SELECT n, repeat(md5(n::text), 30) FROM generate_series(1, 400) n")


def has_bug():
    with Cluster("slow_views_limit_fetches" + "_control" * IS_CONTROL, 24500, workers=2, heap_options={"WORKER": ""}, arguments=["--memory", "worker=256MB"]) as cluster:
        cluster.run_sql("CREATE TABLE events (id int, body text)")
        cluster.run_sql("CREATE TABLE positions (id int, body text) WITH (partitions = 1)")
        for index in range(SLOW_VIEW_COUNT):
            cluster.run_sql(f"CREATE MATERIALIZED VIEW slow_{index} WITH (parallelism = 1) AS SELECT max(md5(repeat(body, 500))) FROM events")
        for index in range(HEALTHY_VIEW_COUNT):
            cluster.run_sql(f"CREATE MATERIALIZED VIEW healthy_{index} WITH (parallelism = 1) AS SELECT count(*), max(body) FROM positions")
        is_stopped = threading.Event()
        threading.Thread(target=write_rows, args=(cluster, is_stopped), daemon=True).start()
        before = measure_staleness_ms(cluster, 4)
        if not IS_CONTROL:
            cluster.run_sql("INSERT INTO events SELECT n, repeat(md5(n::text), 16) FROM generate_series(1, 40000) n")
        after = measure_staleness_ms(cluster, 30)
        is_stopped.set()
        exited_ids = [node_id for node_id in cluster.list_nodes() if not cluster.find_pid(node_id)]
        print(f"expected: at most 5000 ms more than {before}\nactual: {after}, {exited_ids=}")
        return bool(exited_ids) or max(after) > max(before) + 5000


if __name__ == "__main__":
    run_main(has_bug)
