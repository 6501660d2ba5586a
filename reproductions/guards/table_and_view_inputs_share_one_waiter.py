"""Exits 1 if a view that reads a table and a view stops committing for good after a write of large rows.

With --control the views read the table twice, instead of the table and a view on it.
"""
from operator_support import *

VIEW_COUNT = 12


def has_bug():
    with Cluster("two_waiters", 7600, workers=1, heap_options={"WORKER": ""}, arguments=["--memory", "worker=256MB"]) as cluster:
        cluster.run_sql("CREATE TABLE documents (id int PRIMARY KEY, body text)")
        cluster.run_sql("CREATE MATERIALIZED VIEW copies AS SELECT * FROM documents")
        for index in range(VIEW_COUNT):
            cluster.run_sql(f"CREATE MATERIALIZED VIEW pairs_{index} AS SELECT count(*), max(md5(lower(a.body)) || md5(lower(b.body))) "
                            f"FROM documents a JOIN {'documents' if IS_CONTROL else 'copies'} b USING (id)")
        for write_index in range(4):
            cluster.run_sql(f"INSERT INTO documents SELECT n, repeat(md5(n || '-{write_index}'), 31250) FROM generate_series(1, 3) AS n "
                            "ON CONFLICT (id) DO UPDATE SET body = excluded.body")
            if (result := cluster.try_sql("FLUSH", 30)) != "FLUSH":
                print(write_index, result, cluster.run_sql("SELECT view_name, state, staleness_ms, last_error FROM termflow.views WHERE staleness_ms > 20000"))
                return True
        return False


run_main(has_bug)
