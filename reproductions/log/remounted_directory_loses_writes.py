# Expected failure: LOSS-12
"""Exits 1 if a log server that ran on an empty directory, and then returns to its original one, votes and acknowledged writes are lost.
This is a start while the data volume is not mounted. No file is copied."""
from harness import *
from log_support import *

with Cluster("remounted_directory", 17430, workers=1, log_servers=3) as cluster:
    cluster.run_sql("CREATE TABLE t (id int)")
    cluster.run_sql("INSERT INTO t VALUES (0)")
    leader = get_leader(cluster)
    remounted_node, lagging_node = [node for node in cluster.list_nodes("log") if node != leader]
    node_directory, original_directory = cluster.get_node_directory(remounted_node), cluster.directory + "/original"
    cluster.kill_nodes(remounted_node)
    os.rename(node_directory, original_directory)
    cluster.start_node(remounted_node)
    require_result(wait_until_alive(cluster, remounted_node), "the node did not recover on an empty directory")
    require_result(get_leader(cluster) == leader, "the leader changed")
    cluster.kill_nodes(lagging_node)
    for index in range(1, 21):
        cluster.run_sql(f"INSERT INTO t VALUES ({index})")
    cluster.kill_nodes(leader, remounted_node)
    if not IS_CONTROL:
        shutil.rmtree(node_directory)
        os.rename(original_directory, node_directory)
    cluster.start_node(remounted_node)
    cluster.start_node(lagging_node)
    print("while the former leader is down:", wait_until(lambda: cluster.run_sql("SELECT count(*) FROM t", 10), 25))
    cluster.start_node(leader)
    wait_until_alive(cluster, leader)
    actual = require_result(wait_until(lambda: cluster.run_sql("SELECT count(*) FROM t"), 40), "no answer after the former leader's return")
print(f"expected: [(21,)]\nactual, with all nodes running: {actual}")
sys.exit(actual != [(21,)])
