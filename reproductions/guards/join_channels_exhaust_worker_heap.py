"""Exits 1 if one INSERT of 12 MB ends a worker of 256 MB with 40 views that join the table (P7, MEM-3).

With --control, the same rows arrive in 30 statements with a FLUSH after each.
"""
from operator_support import *

VIEW_COUNT, ROW_COUNT = 40, 60_000


def has_bug():
    with Cluster("join_backlog" + "_control" * IS_CONTROL, 24500, workers=2, heap_options={"WORKER": ""}, arguments=["--memory", "worker=256MB"]) as cluster:
        cluster.run_sql("CREATE TABLE events (id int, body text)")
        cluster.run_sql("CREATE TABLE keys (id int)")
        for index in range(VIEW_COUNT):
            cluster.run_sql(f"CREATE MATERIALIZED VIEW joined_{index} WITH (parallelism = 2) AS SELECT id, max(body) FROM events JOIN keys USING (id) GROUP BY 1")
        statement_row_count = ROW_COUNT // 30 if IS_CONTROL else ROW_COUNT
        list_exited_nodes = lambda: [node_id for node_id in cluster.list_nodes() if not cluster.find_pid(node_id)]
        for first in range(0, ROW_COUNT, statement_row_count):
            cluster.run_sql(f"INSERT INTO events SELECT n, repeat(md5(n::text), 6) FROM generate_series({first}, {first + statement_row_count - 1}) n")
            result = cluster.try_sql("FLUSH", 20)
            if list_exited_nodes():
                break
        exited_ids = list_exited_nodes()
        print(f"expected: FLUSH, no exited node\nactual: {result}, {exited_ids=}")
        return bool(exited_ids)


if __name__ == "__main__":
    run_main(has_bug)
