"""A drain moves no task while all other workers are quarantined, although they are healthy.

With --control no worker is restarted, so none is quarantined.
"""
from operator_support import *


def has_bug():
    with Cluster("drain-quarantine", 23460, workers=2) as cluster:
        drained_id, target_id = cluster.list_nodes("worker")
        def get_target_state():
            return cluster.run_sql(f"SELECT state FROM termflow.nodes WHERE node_id = '{target_id}'")[0][0]
        cluster.run_sql("CREATE TABLE events (id int)")
        for _ in range(0 if IS_CONTROL else 3):
            cluster.kill_nodes(target_id)
            assert wait_until(lambda: get_target_state() == "DEAD", 20)
            cluster.start_node(target_id)
            assert wait_until(lambda: get_target_state() != "DEAD", 20)
        cluster.run_sql("CREATE MATERIALIZED VIEW totals AS SELECT id, count(*) FROM events GROUP BY id")
        cluster.run_sql("INSERT INTO events VALUES (1)")
        assert IS_CONTROL or get_target_state() == "QUARANTINED"
        result = cluster.try_sql(f"CALL termflow.drain('{drained_id}')", 20)
        print("drain:", result, "with the other worker", get_target_state())
        cluster.run_sql("FLUSH")
        return str(result).startswith("ERROR") or cluster.run_sql("SELECT * FROM totals") != [(1, 1)]


run_main(has_bug)
