"""Exits 1 if the last write before a failure of all nodes is lost, when one log server had missed it and another returns with older files."""
from harness import *
from log_support import *

with Cluster("restore_after_power_loss", 17700, workers=1, log_servers=3) as cluster:
    cluster.run_sql("CREATE TABLE t (id int)")
    leader = get_leader(cluster)
    restored_node, lagging_node = [node for node in cluster.list_nodes("log") if node != leader]
    paths = dict(os.environ, NODE=cluster.get_node_directory(restored_node), COPY=cluster.directory + "/copy")
    with cluster.connect() as connection:
        for _ in range(16):
            connection.execute("INSERT INTO t VALUES (0)")
        time.sleep(3)
        copy_node_directory(cluster, restored_node, paths["COPY"])
        cluster.kill_nodes(lagging_node)
        connection.execute("INSERT INTO t VALUES (1)")
        cluster.kill_nodes(*cluster.list_nodes())
    if not IS_CONTROL:
        subprocess.run('cd "$COPY" && find raft -type f -exec cp {} "$NODE"/{} ";"', shell=True, env=paths, check=True)
    for node in cluster.list_nodes():
        if node != leader:
            cluster.start_node(node)
    without_leader = wait_until(lambda: cluster.run_sql("SELECT count(*) FROM t", 5), 60 if IS_CONTROL else 20)
    print("while the former leader is down:", without_leader)
    require_result(without_leader or not IS_CONTROL, "two intact members did not resume")
    cluster.start_node(leader)
    actual = require_result(wait_until(lambda: cluster.run_sql("SELECT count(*) FROM t"), 60), "no answer after the former leader's return")
print(f"expected: [(17,)]\nactual: {actual}")
sys.exit(actual != [(17,)])
