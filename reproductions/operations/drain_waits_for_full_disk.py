"""Exits 1 if the drain of a worker does not end in 60 s because the only worker of another host has a short disk (RESIZE-5, MEM-2).

The view is idle, and can commit on the other two hosts. With --control, that disk has space.
"""
from operator_support import *
from log_support import read_node_log


def has_bug():
    with Cluster("drain_full_disk" + "_control" * IS_CONTROL, 24400, workers=4, java_options="-XX:TieredStopAtLevel=1",
                 arguments=["--hosts", 3, "--disk", "worker=4GB"]) as cluster:
        if not IS_CONTROL:
            # A sparse file counts towards --disk.
            with open(cluster.get_node_directory("worker-2") + "/other-data", "wb") as file:
                file.truncate(4 << 30)
        time.sleep(6)
        cluster.run_sql("CALL termflow.drain('worker-3')")
        cluster.run_sql("CREATE TABLE events (k int)")
        cluster.run_sql("CREATE MATERIALIZED VIEW counts WITH (parallelism = 2) AS SELECT k, count(*) FROM events GROUP BY k")
        cluster.run_sql("CALL termflow.undrain('worker-3')")
        for _ in range(5):
            cluster.run_sql("INSERT INTO events SELECT generate_series(1, 20000)")
            cluster.run_sql("FLUSH")
        result = cluster.try_sql("CALL termflow.drain('worker-0')", 60)
        cluster.run_sql("INSERT INTO events VALUES (1)")
        print("FLUSH:", cluster.try_sql("FLUSH", 10), cluster.try_sql("SELECT state, term, last_error FROM termflow.views"))
        print("tasks:", cluster.try_sql("SELECT node_id FROM termflow.tasks"))
        failures = re.findall("repeating the copy.*", read_node_log(cluster, "coordinator-0"))
        print(f"expected: CALL\nactual: {result}\n{len(failures)} failed handovers: {failures[-1:]}")
        return result != "CALL"


run_main(has_bug)
