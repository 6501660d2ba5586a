"""Exits 1 if 30 views with a self-join of three rows of 2 MB exhaust the heap of a worker of 256 MB (P7).

With --control there are 6 views.
"""
from operator_support import *

VIEW_COUNT = 6 if IS_CONTROL else 30


def has_bug():
    with Cluster("joined_values", 24000, workers=1, heap_options={"WORKER": ""}, arguments=["--memory", "worker=256MB"]) as cluster:
        cluster.run_sql("CREATE TABLE documents (id int PRIMARY KEY, body text)")
        for index in range(VIEW_COUNT):
            cluster.run_sql(f"CREATE MATERIALIZED VIEW joined_{index} AS SELECT bool_or(a.body <= b.body) "
                            "FROM documents a JOIN documents b USING (id)")
        for write_index in range(2):
            cluster.run_sql(f"INSERT INTO documents SELECT n, repeat(md5(n || '-{write_index}'), 60000) FROM generate_series(1, 3) AS n "
                            "ON CONFLICT (id) DO UPDATE SET body = excluded.body")
            flush = threading.Thread(target=cluster.try_sql, args=("FLUSH", 30), daemon=True)
            flush.start()
            wait_until(lambda: not flush.is_alive() or not cluster.find_pid("worker-0"), 35)
            is_alive = bool(cluster.find_pid("worker-0"))
            reset_count = cluster.run_sql("SELECT count(*) FROM termflow.views WHERE term > 1")[0][0]
            print(f"{write_index=} {is_alive=} {reset_count=}")
            if reset_count or not is_alive:
                break
        cluster.kill_nodes(*cluster.list_nodes())
        return reset_count > 0 or not is_alive


run_main(has_bug)
