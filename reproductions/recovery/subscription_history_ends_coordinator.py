"""Exits 1 if the epochs that are retained for past subscriptions exhaust the coordinator's heap."""
from recovery_support import *

VIEW_COUNT, PARTITION_COUNT = 24, 1024

with Cluster("history_memory", 17630, workers=2, heap_options={"COORDINATOR": ""}, arguments=["--memory", "coordinator=128MB"]) as cluster:
    connection = cluster.connect()
    connection.execute(f"CREATE TABLE events (region int, amount int) WITH (partitions = {PARTITION_COUNT})")
    for index in range(VIEW_COUNT):
        connection.execute(f"CREATE MATERIALIZED VIEW totals_{index} AS SELECT region, sum(amount) FROM events GROUP BY region")
        if not IS_CONTROL:
            subscriber = cluster.connect()
            subscriber.pgconn.send_query(f"COPY (SUBSCRIBE totals_{index}) TO STDOUT".encode())
            require_condition(subscriber.pgconn.get_result().status == psycopg.pq.ExecStatus.COPY_OUT, "the subscription starts")
            subscriber.close()
    # The cluster is idle from here on: it has no writer, reader or subscriber.
    start_time = time.time()
    has_exited = bool(wait_until(lambda: not cluster.find_pid("coordinator-0"), 125))
    if has_exited:
        print(f"after {time.time() - start_time:.0f} s:", open(cluster.directory + "/logs/coordinator-0.log").read().splitlines()[-1])
print(f"expected: the coordinator keeps running\nactual:   it {'has exited' if has_exited else 'does'}")
sys.exit(has_exited)
