"""Exits 1 if the drain of a worker does not end in 60 s because ChunkHandover keeps selecting a worker with a short disk (RESIZE-5, MEM-2).

The subscribed view keeps committing on the other two hosts. With --control, that disk has space.
"""
from operator_support import *
from log_support import read_node_log


def has_bug():
    with Cluster("handover_full_disk" + "_control" * IS_CONTROL, 25400, workers=4, java_options="-XX:TieredStopAtLevel=1",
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
        read_first_epoch(cluster, view_name="counts")
        with write_in_background(cluster, "INSERT INTO events SELECT generate_series(1, 20000)"):
            time.sleep(4)
            result = cluster.try_sql("CALL termflow.drain('worker-0')", 60)
        print("FLUSH:", cluster.try_sql("FLUSH", 10), cluster.try_sql("SELECT state, term, last_error FROM termflow.views"))
        print("tasks:", cluster.try_sql("SELECT node_id FROM termflow.tasks"))
        failures = re.findall("repeating the copy.*", read_node_log(cluster, "coordinator-0"))
        print(f"expected: CALL\nactual: {result}\n{len(failures)} failed handovers: {failures[-1:]}")
        return result != "CALL"


run_main(has_bug)
