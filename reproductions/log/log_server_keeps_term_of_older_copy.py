"""Exits 1 if the log server does not register with the only coordinator's current directory after an older copy has run (NODE-17, P7).

The copy is started twice, so the log server remembers a higher term than the current directory gets.
It has missed the DROP, so it does not stop the copy. The other two log servers are down while the copy runs.
With --control, the copy is started once.
"""
from operator_support import *
from log_support import copy_node_directory


def has_bug():
    with NodeCluster("log_server_keeps_term_of_copy" + "_control" * IS_CONTROL, 24200) as cluster:
        cluster.environment["TERMFLOW_JAVA_OPTIONS"] = "-XX:TieredStopAtLevel=1"
        cluster.launch_cluster(["l1", "l3", "l4"], ("w2", "f0"))
        cluster.run_sql("CREATE TABLE kept (id int)")
        cluster.run_sql("CREATE TABLE dropped (id int)")
        directory, copy_directory, current_directory = cluster.get_node_directory("c0"), cluster.directory + "/copy", cluster.directory + "/current"
        cluster.kill_nodes("l1")
        time.sleep(1)
        copy_node_directory(cluster, "c0", copy_directory)
        cluster.run_sql("DROP TABLE dropped")
        cluster.kill_nodes("c0", "f0", "w2", "l3", "l4")
        os.rename(directory, current_directory)
        os.rename(copy_directory, directory)
        cluster.start_node("l1")
        for _ in range(1 if IS_CONTROL else 2):
            cluster.start_node("c0")
            time.sleep(9)
            check_setup(cluster.find_pid("c0"), "the copy has stopped")
            cluster.kill_nodes("c0")
        shutil.rmtree(directory)
        os.rename(current_directory, directory)
        for node_id in ("c0", "w2", "f0", "l3", "l4"):
            cluster.start_node(node_id)
        check_setup(wait_until(lambda: get_node_states(cluster), 30), "the current directory does not serve")
        time.sleep(10)
        state = get_node_states(cluster)["l1"]
        print(f"expected: l1 is ALIVE\nactual: {state}")
        return state != "ALIVE"


if __name__ == "__main__":
    run_main(has_bug)
