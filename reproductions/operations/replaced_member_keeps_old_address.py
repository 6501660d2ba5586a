# Expected failure: HANG-9
"""Exits 1 if a log server that is replaced under its node id at a new address leaves an unlisted dead member in its group."""
from operator_support import *

NEW_ID = "l3" if IS_CONTROL else "l2"


def has_bug():
    with NodeCluster("replaced_member", 23200) as cluster:
        cluster.launch_cluster(["l0", "l1", "l2"])
        cluster.run_sql("CREATE TABLE events (id int)")
        cluster.kill_nodes("l2")
        shutil.rmtree(cluster.get_node_directory("l2"))

        # The replacement machine has another address.
        cluster.launch_node(NEW_ID, "--join", address_of="l3")
        if not wait_until(lambda: get_node_states(cluster).get(NEW_ID) == "DRAINING", 30):
            check_setup(not IS_CONTROL, "the new server has not registered")
            print("the node id was refused at another address")
            return False
        with write_in_background(cluster, "INSERT INTO events VALUES (0)"):
            status, output = run_on_frontend(cluster, "add-log-servers", "l0", NEW_ID)
        check_setup(status is not None, "add-log-servers did not return")
        print(f"add-log-servers exited with {status}: {output}")
        if status != 0:
            check_setup(not IS_CONTROL, "add-log-servers failed")
            return False
        # Without the control's separate node id, no argument of remove-log-servers names the old address.
        for node_id, state in get_node_states(cluster).items():
            if state == "DEAD":
                require_command(cluster, "remove-log-servers", node_id)
        print(cluster.run_sql("SELECT node_id, state, address, log_group FROM termflow.nodes WHERE role = 'log' ORDER BY 1"))

        cluster.kill_nodes("l1")
        actual = cluster.try_sql("INSERT INTO events VALUES (1)", 45)
        print(f"write after the loss of one of three ALIVE servers: expected=INSERT 0 1 actual={actual}")
        return actual != "INSERT 0 1"


run_main(has_bug)
