"""A window sum over 240 MB of 60 KB rows exhausts the heap of a worker of 256 MB, instead of spilling (P7, MEM-3).

With --control the rows are narrow.
"""
from operator_support import *


def has_bug(select_list="sum(id) OVER (ORDER BY id DESC) AS result, body", expected_result=sum(range(4000))):
    cluster = Cluster("wide-window", 23480, workers=1, arguments=["--memory", "worker=256MB"])
    del cluster.environment["TERMFLOW_WORKER_JAVA_OPTIONS"]
    with cluster:
        cluster.run_sql("CREATE TABLE documents (id int, body text)")
        insert_series(cluster, "documents", f"n, repeat(md5(n::text), {1 if IS_CONTROL else 1900})", 4000, 100)
        status = cluster.try_sql(f"CREATE MATERIALIZED VIEW results AS SELECT id, {select_list} FROM documents", 60)
        print("CREATE:", status)
        return status.startswith("ERROR") or cluster.run_sql("SELECT result FROM results WHERE id = 0") != [(expected_result,)]


if __name__ == "__main__":
    run_main(has_bug)
