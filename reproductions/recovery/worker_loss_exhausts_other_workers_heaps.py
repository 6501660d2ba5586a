# Expected failure: CRASH-1
"""Exits 1 if the loss of one worker ends healthy workers with OutOfMemoryError, because small dependents reread their input view."""
from recovery_support import *

DEPENDENT_COUNT, ROW_COUNT = 32, 54000  # 62 MiB in the input view, 81 MiB in all views, 2 GB in all workers

with Cluster("dependents_heap", 17490, workers=4, heap_options={"WORKER": ""}, arguments=["--memory", "worker=512MB"]) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE shipments (id int PRIMARY KEY, region int, note text)")
    connection.execute("CREATE MATERIALIZED VIEW notes WITH (parallelism = 4) AS SELECT id, region, note FROM shipments")
    for index in range(DEPENDENT_COUNT):
        connection.execute(f"CREATE MATERIALIZED VIEW lengths_{index} WITH (parallelism = 3) AS "
                           f"SELECT region, sum(length(note) + {index}) AS total FROM notes GROUP BY region")
    for first_id in range(0, ROW_COUNT, 1000):
        connection.execute(f"INSERT INTO shipments SELECT n, n % 10, repeat(md5(n::text), 30) FROM generate_series({first_id}, {first_id + 999}) n")
        connection.execute("FLUSH")
    print("state in MiB, of the largest view and of all:",
          cluster.run_sql("SELECT max(state_bytes) / 1048576, sum(state_bytes)::bigint / 1048576 FROM termflow.views"))

    def list_exited_workers():
        return [node for node in cluster.list_nodes("worker") if node != "worker-3" and not cluster.find_pid(node)]

    require_condition(not list_exited_workers(), "all workers survive the load")
    if not IS_CONTROL:
        cluster.kill_nodes("worker-3")
    connection.execute("INSERT INTO shipments VALUES (-1, 0, 'x')")
    wait_until(list_exited_workers, 30)
    print("FLUSH:", cluster.try_sql("FLUSH", 30))
    exited_workers = list_exited_workers()
    for node in exited_workers:
        print([line.strip() for line in open(f"{cluster.directory}/logs/{node}.log") if "ERROR" in line][-1:])
    print("views by state:", cluster.try_sql("SELECT state, count(*), min(last_error) FROM termflow.views GROUP BY state"))
print(f"expected: no other worker exits\nactual:   {exited_workers} exited")
sys.exit(len(exited_workers) > 0)
