"""Exits 1 if a short log disk lets retention delete the input of a view that only waits for its failed workers.
With --control, the disk has space."""
from log_support import *

LIMIT_BYTES = 4 << 30

with Cluster("waiting_view", 17430, workers=2, arguments=["--disk", "log=4GB"]) as cluster:
    cluster.run_sql("CREATE TABLE events (id int) WITH (retention = '1 second')")
    cluster.run_sql("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM events")
    workers = cluster.list_nodes("worker")
    cluster.kill_nodes(*workers)
    cluster.run_sql("INSERT INTO events SELECT generate_series(1, 100)")
    if not IS_CONTROL:
        # A sparse file counts towards --disk, in place of the rows of other tables.
        with open(cluster.get_node_directory("log-0") + "/other-data", "wb") as file:
            file.truncate(LIMIT_BYTES - (400 << 20))
    # A view counts as stalled after 30 s.
    time.sleep(40)
    write_result = cluster.try_sql("INSERT INTO events SELECT 0 WHERE false" if IS_CONTROL else "INSERT INTO events VALUES (0)")
    require_result(IS_CONTROL or write_result.startswith("ERROR 53100"), f"the write gave {write_result}")
    for worker in workers:
        cluster.start_node(worker)
    wait_until(lambda: cluster.run_sql("SELECT * FROM total", 5) == [(100,)], 30)
    actual = cluster.try_sql("SELECT * FROM total", 5)
    print("view:", cluster.try_sql("SELECT state, last_error FROM termflow.views"))
print(f"expected: [(100,)]\nactual: {actual}")
sys.exit(actual != [(100,)])
