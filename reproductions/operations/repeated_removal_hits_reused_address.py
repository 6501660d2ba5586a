"""Exits 1 if the repeat of a finished `remove-log-group` removes a later group that has other node ids at the same addresses."""
from operator_support import *


def has_bug():
    with NodeCluster("repeated_removal", 23400) as cluster:
        old_ids, second_ids, new_ids = ["l0"], ["l3", "l4", "l5"], ["l6", "l7", "l8"]
        cluster.launch_cluster(old_ids, ["f0"])
        cluster.run_sql("CREATE TABLE events (id int) WITH (partitions = 2)")
        cluster.launch_log_group(second_ids, "--join")
        cluster.wait_for_nodes(second_ids, "DRAINING")
        require_command(cluster, "add-log-group", "l3")
        require_command(cluster, "remove-log-group", "l0")
        cluster.kill_nodes(*old_ids)

        address_ids = new_ids if IS_CONTROL else ["l0", "l7", "l8"]
        for node_id, address_id in zip(new_ids, address_ids):
            cluster.launch_node(node_id, "--join", address_of=address_id, log_server_ids=address_ids)
        cluster.wait_for_nodes(new_ids, "DRAINING")
        require_command(cluster, "add-log-group", "l6")
        require_command(cluster, "remove-log-group", "l0")
        actual = cluster.run_sql("SELECT node_id FROM termflow.nodes WHERE log_group IS NOT NULL ORDER BY 1")
        expected = [(node_id,) for node_id in second_ids + new_ids]
        print(f"members: expected={expected} actual={actual}")
        return actual != expected


run_main(has_bug)
