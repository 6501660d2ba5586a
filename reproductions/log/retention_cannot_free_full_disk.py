"""Exits 1 if retention frees no space after another program has filled the disks of all log servers, so that writes never resume.
With --control, 200 MiB stay free, which is also less than the reserve."""
from harness import *
from log_support import *

LIMIT_BYTES = 4 << 30

with Cluster("retention_full_disk", 17700, workers=1, log_servers=3, arguments=["--disk", "log=4GB"]) as cluster:
    cluster.run_sql("CREATE TABLE other (id int)")
    cluster.run_sql("CREATE TABLE events (note text)")
    for _ in range(80):
        cluster.run_sql("INSERT INTO events SELECT repeat(md5(i::text), 300) FROM generate_series(1, 1000) i")
    for node in cluster.list_nodes("log"):
        used_bytes = require_result(wait_until(lambda: (size := get_used_bytes(cluster, node)) > 700 << 20 and size, 30), f"{node} lacks the rows")
        # A sparse file counts towards --disk, in place of the files of another program. The excess covers what the log frees by itself.
        with open(cluster.get_node_directory(node) + "/other-data", "wb") as file:
            file.truncate(LIMIT_BYTES - used_bytes - ((200 if IS_CONTROL else -64) << 20))
    require_result(wait_until(lambda: cluster.try_sql("INSERT INTO other VALUES (1)", 5) != "INSERT 0 1", 30), "the full disks accept writes")
    time.sleep(5)
    cluster.run_sql("ALTER TABLE events SET (retention = '1 second')")
    outcomes = []
    def try_insert():
        outcomes.append(cluster.try_sql("INSERT INTO other VALUES (1)", 10))
        return outcomes[-1] == "INSERT 0 1"
    wait_until(try_insert, 20, 1)
print(f"expected after the retention: INSERT 0 1\nactual: {outcomes[-1]}")
sys.exit(outcomes[-1] != "INSERT 0 1")
