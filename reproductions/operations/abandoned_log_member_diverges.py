"""Exits 1 if a member with an abandoned log of the same Raft term becomes ALIVE, and then loses writes as the leader.

With --control, that log server restarts with its current directory.
"""

from abandoned_log_support import ROW_COUNT, replace_log_group, restart_log_servers
from harness import wait_until
from operator_support import IS_CONTROL, NodeCluster, check_setup, get_node_states, run_main

LEADER_QUERY = "SELECT node_id FROM termflow.nodes WHERE role = 'log' AND is_leader AND state = 'ALIVE'"


def has_bug():
    with NodeCluster("abandoned_log_same_term", 25100) as cluster:
        replace_log_group(cluster, election_count=0)
        [(leader_id,)] = check_setup(wait_until(lambda: cluster.run_sql(LEADER_QUERY), 30), "the log has no leader")
        follower_id = "l1" if leader_id == "l2" else "l2"
        restart_log_servers(cluster, [follower_id], uses_abandoned_directories=not IS_CONTROL)
        process = cluster.processes[follower_id]
        alive_query = f"SELECT 1 FROM termflow.nodes WHERE pid = {process.pid} AND state = 'ALIVE'"
        wait_until(lambda: process.poll() is not None or cluster.run_sql(alive_query), 60)
        if process.poll() is not None:
            return False
        print(get_node_states(cluster))

        cluster.kill_nodes(leader_id)
        cluster.start_node(leader_id)
        wait_until(lambda: cluster.run_sql(LEADER_QUERY) not in ([], [(leader_id,)]), 20)
        actual = [cluster.try_sql("SELECT count(*) FROM events", 10) for _ in range(3)]
        exited_ids = [node_id for node_id in cluster.processes if not cluster.find_pid(node_id)]
        print(f"expected: [({ROW_COUNT},)]; {actual=}; {exited_ids=}; leader: {cluster.try_sql(LEADER_QUERY)}")
        return actual != [[(ROW_COUNT,)]] * 3


run_main(has_bug)
