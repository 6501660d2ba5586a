"""Exits 1 if the history that is retained for subscribers outgrows the coordinator's memory under frequent FLUSH."""
from recovery_support import *

VIEW_COUNT, MAX_LIVE_MIB, DURATION_SECONDS = 40, 128 // 3, 45

with Cluster("flushed_history", 17640, workers=3, heap_options={"COORDINATOR": ""}, arguments=["--memory", "coordinator=128MB"]) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE events (region int, amount int) WITH (partitions = 1)")
    for index in range(VIEW_COUNT):
        connection.execute(f"CREATE MATERIALIZED VIEW totals_{index} WITH (parallelism = 3) AS SELECT region, sum(amount) FROM events GROUP BY region")
        if not IS_CONTROL:
            subscriber = cluster.connect()
            subscriber.pgconn.send_query(f"COPY (SUBSCRIBE totals_{index}) TO STDOUT".encode())
            require_condition(subscriber.pgconn.get_result().status == psycopg.pq.ExecStatus.COPY_OUT, "the subscription starts")
            subscriber.close()
    deadline = time.time() + DURATION_SECONDS
    while time.time() < deadline and cluster.find_pid("coordinator-0"):
        cluster.try_sql("INSERT INTO events SELECT n, 1 FROM generate_series(1, 30) n", 5)
        cluster.try_sql("FLUSH", 5)
    pid = cluster.find_pid("coordinator-0")
    live_mib = pid and measure_live_mib(pid)
print(f"expected: a running coordinator with at most {MAX_LIVE_MIB} MiB of live objects\nactual:   {pid=} {live_mib=}")
sys.exit(not pid or live_mib > MAX_LIVE_MIB)
