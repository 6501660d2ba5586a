# Expected failure: CRASH-5
"""Exits 1 if a statement that the log leader accepts ends followers that have less memory.
With --control, all log servers have the leader's memory."""
from harness import *
from log_support import *

LEADER, FOLLOWERS = "log-0", ["log-1", "log-2"]
follower_options = "-Xmx4g" if IS_CONTROL else "-Xmx400m"

with Cluster("smaller_followers", 17510, workers=1, log_servers=3, heap_options={"LOG": follower_options}) as cluster:
    cluster.run_sql("CREATE TABLE documents (id int PRIMARY KEY, version int, body text)")
    cluster.environment["TERMFLOW_LOG_JAVA_OPTIONS"] = "-Xmx4g"
    restart_node(cluster, LEADER)
    cluster.environment["TERMFLOW_LOG_JAVA_OPTIONS"] = follower_options
    for start in range(0, 28000, 2000):
        cluster.run_sql(f"INSERT INTO documents SELECT i, 0, repeat(md5(i::text), 250) FROM generate_series({start + 1}, {start + 2000}) i")
    elect_leader(cluster, LEADER)
    print("update:", cluster.try_sql("UPDATE documents SET version = 1", 60))
    time.sleep(10)
    exited_nodes = [node for node in FOLLOWERS if not cluster.find_pid(node)]
    for node in exited_nodes:
        print(node, read_node_log(cluster, node).splitlines()[-1][:200])
        cluster.start_node(node)
    if exited_nodes:
        time.sleep(25)
        print("exited again after a restart:", [node for node in FOLLOWERS if not cluster.find_pid(node)])
    print("insert:", cluster.try_sql("INSERT INTO documents VALUES (0, 0, '')"))
print(f"expected: no exited node\nactual: {exited_nodes}")
sys.exit(bool(exited_nodes))
