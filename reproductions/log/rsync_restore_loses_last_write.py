# Expected failure: LOSS-12
"""Exits 1 if a log server that was restored with rsync -r, which skips symbolic links, votes without its last acknowledged write."""
from harness import *
from log_support import *

require_result(shutil.which("rsync"), "rsync is not installed")
with Cluster("rsync_restore", 17620, workers=1, log_servers=3) as cluster:
    cluster.run_sql("CREATE TABLE t (id int)")
    leader = get_leader(cluster)
    restored_node, lagging_node = [node for node in cluster.list_nodes("log") if node != leader]
    node_directory, copy_directory = cluster.get_node_directory(restored_node), cluster.directory + "/copy"
    cluster.kill_nodes(lagging_node)
    with cluster.connect() as connection:
        for _ in range(16):
            connection.execute("INSERT INTO t VALUES (0)")
        time.sleep(3)
        subprocess.run(["cp", "-a", node_directory, copy_directory], check=True)
        # The member renews raft-recovered up to a second after a write, so it is killed at once.
        connection.execute("INSERT INTO t VALUES (1)")
        cluster.kill_nodes(restored_node, leader)
    markers = [open(directory + "/raft-recovered").read() for directory in (node_directory, copy_directory)]
    print("raft-recovered is unchanged since the copy:", markers[0] == markers[1])
    if not IS_CONTROL:
        subprocess.run(["rsync", "-r", copy_directory + "/", node_directory], check=True, stdout=subprocess.DEVNULL)
    cluster.start_node(restored_node)
    cluster.start_node(lagging_node)
    print("while the former leader is down:", wait_until(lambda: cluster.run_sql("SELECT count(*) FROM t", 10), 25))
    cluster.start_node(leader)
    wait_until_alive(cluster, leader)
    actual = require_result(wait_until(lambda: cluster.run_sql("SELECT count(*) FROM t"), 40), "no answer after the former leader's return")
print(f"expected: [(17,)]\nactual, with all nodes running: {actual}")
sys.exit(actual != [(17,)])
