"""A join of rows of 4 KiB ends healthy workers with OutOfMemoryError, instead of spilling its state (P7, MEM-3, MEM-4).

Three workers have --memory 256MB, and the table has 250 MB. With --control the workers have 1500 MB.
"""
from operator_support import *


def has_bug():
    cluster = Cluster("wide-join", 23440, workers=3, arguments=["--memory", "worker=1500MB" if IS_CONTROL else "worker=256MB"])
    del cluster.environment["TERMFLOW_WORKER_JAVA_OPTIONS"]
    with cluster:
        cluster.run_sql("CREATE TABLE documents (id int PRIMARY KEY, amount bigint, body text)")
        cluster.run_sql("CREATE MATERIALIZED VIEW matches AS SELECT count(*), sum(x.amount) FROM documents x JOIN documents y ON x.body = y.body")
        insert_series(cluster, "documents", "n, 0, repeat(md5(n::text), 130)", 60_000, 2000)
        print("FLUSH:", cluster.try_sql("FLUSH", 15), cluster.try_sql("SELECT state, term, last_error FROM termflow.views"))
        exited_ids = [node_id for node_id in cluster.list_nodes("worker") if not cluster.find_pid(node_id)]
        for node_id in exited_ids:
            print(open(f"{cluster.directory}/logs/{node_id}.log").read().splitlines()[-1])
        return bool(exited_ids)


run_main(has_bug)
