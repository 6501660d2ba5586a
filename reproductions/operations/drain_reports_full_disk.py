"""Exits 1 unless a drain whose second copy needs a full disk fails with the worker's id, and ends once that disk has space (HANG-34)."""
from operator_support import *


def has_bug():
    with Cluster("drain_reports_full_disk", 24600, workers=3, java_options="-XX:TieredStopAtLevel=1",
                 arguments=["--hosts", 3, "--disk", "worker=4GB"]) as cluster:
        # A sparse file counts towards --disk.
        sparse_path = cluster.get_node_directory("worker-2") + "/other-data"
        with open(sparse_path, "wb") as file:
            file.truncate(4 << 30)
        # The worker measures its disk every 2 s.
        time.sleep(6)
        cluster.run_sql("CREATE TABLE events (k int)")
        cluster.run_sql("CREATE MATERIALIZED VIEW counts WITH (parallelism = 1) AS SELECT k, count(*) FROM events GROUP BY k")
        cluster.run_sql("INSERT INTO events SELECT generate_series(1, 20000)")
        cluster.run_sql("FLUSH")
        full_result = str(cluster.try_sql("CALL termflow.drain('worker-0')", 60))
        os.remove(sparse_path)
        freed_result = cluster.try_sql("CALL termflow.drain('worker-0')", 60)
        print(f"expected: an error with [worker-2], then CALL\nactual: {full_result}, then {freed_result}")
        return "[worker-2]" not in full_result or freed_result != "CALL"


run_main(has_bug)
