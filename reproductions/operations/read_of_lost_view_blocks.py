"""Exits 1 if a read of a view whose checkpoint is lost for good blocks for over 20 s, or does not fail with 55000.

The only worker returns with an empty directory after retention has removed the view's input, so the view is SUSPENDED
and no rebuild runs. --control keeps the worker's directory.
"""
from operator_support import *


def has_bug():
    with Cluster("read_of_lost_view", 23160, workers=1) as cluster:
        cluster.run_sql("CREATE TABLE events (amount int) WITH (retention = '1 second', partitions = 1)")
        cluster.run_sql("CREATE MATERIALIZED VIEW total AS SELECT sum(amount) FROM events")
        cluster.run_sql("INSERT INTO events VALUES (1)")
        check_setup(wait_until(lambda: cluster.run_sql("SELECT count(*) FROM events") == [(0,)], 40), "retention removed no row")
        time.sleep(5)
        cluster.kill_nodes("worker-0")
        if not IS_CONTROL:
            shutil.rmtree(cluster.get_node_directory("worker-0"))
        cluster.start_node("worker-0")
        expected = [("RUNNING" if IS_CONTROL else "SUSPENDED",)]
        check_setup(wait_until(lambda: cluster.run_sql("SELECT state FROM termflow.views WHERE term > 1") == expected, 40),
                    f"the state is not {expected}")
        start_time = time.time()
        results = [cluster.try_sql(query, 70) for query in ("TABLE total", "BEGIN; TABLE total")]
        elapsed_seconds = time.time() - start_time
        print(f"after {elapsed_seconds:.1f} s: {results}")
        return elapsed_seconds > 20 or any(str(result).startswith("ERROR 55000") == IS_CONTROL for result in results)


run_main(has_bug)
