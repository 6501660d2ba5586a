"""Exits 1 if, under frequent FLUSH, a coordinator of 128 MB refuses FROM EPOCH for an epoch that is less than 120 s old, also after
its restart. With --control, it has 1 GB."""
from recovery_support import *

VIEW_COUNT, EPOCH_COUNT = 40, 400


def read_subscription(suffix, is_last_row):
    with cluster.connect() as subscriber:
        subscriber.execute("SET statement_timeout = 20000")
        subscriber.pgconn.send_query(f"COPY (SUBSCRIBE totals_0 {suffix}) TO STDOUT".encode())
        result, rows = subscriber.pgconn.get_result(), []
        while result.status == psycopg.pq.ExecStatus.COPY_OUT and not (rows and is_last_row(rows[-1])):
            byte_count, line = subscriber.pgconn.get_copy_data(0)
            if byte_count < 0:
                result = subscriber.pgconn.get_result()
            else:
                rows.append(bytes(line).decode().rstrip("\n").split("\t"))
        subscriber.close()
    return rows, result.error_message.decode()


with Cluster("shortened_history", 17650, workers=3, heap_options={"COORDINATOR": ""},
             arguments=["--memory", "coordinator=" + ("1GB" if IS_CONTROL else "128MB")]) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE events (region int, amount int) WITH (partitions = 1)")
    for index in range(VIEW_COUNT):
        connection.execute(f"CREATE MATERIALIZED VIEW totals_{index} WITH (parallelism = 3) AS SELECT region, sum(amount) FROM events GROUP BY region")
        subscriber = cluster.connect()
        subscriber.pgconn.send_query(f"COPY (SUBSCRIBE totals_{index}) TO STDOUT".encode())
        require_condition(subscriber.pgconn.get_result().status == psycopg.pq.ExecStatus.COPY_OUT, "the subscription starts")
        subscriber.close()
    first_epoch, start_time = read_subscription("", lambda _: True)[0][-1][0], time.time()
    for _ in range(EPOCH_COUNT):
        connection.execute("INSERT INTO events SELECT n, 1 FROM generate_series(1, 30) n")
        connection.execute("FLUSH")
    cluster.kill_nodes("coordinator-0")
    cluster.start_node("coordinator-0")
    require_condition(wait_until(lambda: cluster.run_sql("FLUSH"), 30), "the coordinator restarts")
    require_condition(time.time() - start_time < 115, "the first epoch has not expired")
    rows, error = read_subscription(f"FROM EPOCH {first_epoch}", lambda row: row[-1] == str(EPOCH_COUNT))
print(f"expected: a row with the sum {EPOCH_COUNT}, and no error\nactual:   {rows[-1:]} {error=}")
sys.exit(bool(error))
