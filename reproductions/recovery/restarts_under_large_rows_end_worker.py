"""Exits 1 if a healthy worker of 256 MB exits after restarts of a worker and the log server, under 60 views of large rows (P7).

--control kills no node.
"""
import random
from operator_support import *

VIEW_COUNT = 60
QUERIES = ["SELECT count(*) c, sum(id) s, sum(length(body)) l, max(left(body, 32)) m FROM events",
           "SELECT count(*) c, sum(a.id) s, max(md5(b.body)) m FROM documents a JOIN documents b USING (id) WHERE a.body <= b.body",
           "SELECT count(*) c, sum(id) s FROM events WHERE body ~ 'ab[0-9]c'"]
RESTARTED_NODE_IDS = {} if IS_CONTROL else {3: "worker-1", 7: "log-0"}


def has_bug():
    with Cluster("restarts_under_large_rows", 24000, workers=3, heap_options={"WORKER": ""}, arguments=["--memory", "worker=256MB"]) as cluster:
        cluster.run_sql("CREATE TABLE events (id int, body text)")
        cluster.run_sql("CREATE TABLE documents (id int PRIMARY KEY, body text)")
        for index in range(VIEW_COUNT):
            cluster.run_sql(f"CREATE MATERIALIZED VIEW view_{index} WITH (parallelism = {1 + index % 2}) AS {QUERIES[index % 3]}")
        for round_index in range(10):
            large_rows = f"SELECT n, repeat(md5(n || '{round_index}'), 20000) FROM generate_series(1, 3) n"
            small_rows = f"SELECT n + {round_index * 20000}, repeat(md5(n::text), 8) FROM generate_series(1, 16000) n"
            cluster.run_sql(f"INSERT INTO events {small_rows if round_index % 2 else large_rows}")
            cluster.run_sql(f"INSERT INTO documents {large_rows} ON CONFLICT (id) DO UPDATE SET body = excluded.body")
            for _ in range(3):
                cluster.try_sql(f"ALTER MATERIALIZED VIEW view_{random.randrange(VIEW_COUNT)} RESET", 3)
            if node_id := RESTARTED_NODE_IDS.get(round_index):
                cluster.kill_nodes(node_id)
                cluster.start_node(node_id)
                wait_until(lambda: cluster.run_sql("SELECT count(*) FROM documents", 3), 30)
            time.sleep(0.7)
        cluster.try_sql("FLUSH", 25)
        exited_ids = [node_id for node_id in cluster.list_nodes("worker") if not cluster.find_pid(node_id)]
        cluster.kill_nodes(*cluster.list_nodes())
    print(f"{exited_ids=}")
    return bool(exited_ids)


run_main(has_bug)
