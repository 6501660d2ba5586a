# Expected failure: HANG-10
"""Exits 1 if the conversion of a single log server to a group makes its rows unavailable after `add-log-group`."""
from operator_support import *


def has_bug():
    with NodeCluster("conversion_after_add", 21600) as cluster:
        cluster.launch_cluster(["l0"])
        cluster.run_sql("CREATE TABLE events (id int) WITH (partitions = 2)")
        for row_id in range(10):
            cluster.run_sql(f"INSERT INTO events VALUES ({row_id})")
        if not IS_CONTROL:
            cluster.launch_log_group(["l3", "l4", "l5"], "--join")
            cluster.wait_for_nodes(["l3", "l4", "l5"], "DRAINING")
            require_command(cluster, "add-log-group", "l3")

        # The steps of docs/deployment.md, "From single servers to replicated groups".
        member_ids = ["l0", "l1", "l2"]
        for node_id in member_ids[1:]:
            cluster.launch_node(node_id, log_server_ids=member_ids)
        time.sleep(5)
        cluster.kill_nodes("l0")
        cluster.launch_node("l0", log_server_ids=member_ids)
        wait_until(lambda: all(get_node_states(cluster).get(node_id) == "ALIVE" for node_id in member_ids), 40)
        print(cluster.try_sql("SELECT node_id, state, log_group, is_leader FROM termflow.nodes WHERE role = 'log' ORDER BY 1"))
        if cluster.find_pid("l0") is None:
            print("l0 refused the conversion; restarting it as a single server")
            cluster.launch_node("l0", log_server_ids=["l0"])
            cluster.wait_for_nodes(["l0"], "ALIVE")
        else:
            # A group of three tolerates the loss of one member.
            cluster.kill_nodes("l0")
        actual = cluster.try_sql("SELECT count(*) FROM events", 40)
        print(f"expected=[(10,)] actual={actual}")
        return actual != [(10,)]


run_main(has_bug)
