# Expected failure: LOSS-13
"""Exits 1 if a log server restored with cp -a over its directory becomes ALIVE without some acknowledged rows.
The other two members then get empty directories, which shows whether it has a complete copy. With --control, its directory is emptied before cp."""
from harness import *
from log_support import *

INSERT = "INSERT INTO t SELECT md5(i::text) FROM generate_series(1, 10000) i"

with Cluster("restored_lacks_rows", 17540, workers=1, log_servers=3) as cluster:
    cluster.run_sql("CREATE TABLE t (note text)")
    cluster.run_sql(INSERT)
    restored_node = next(node for node in cluster.list_nodes("log") if node != get_leader(cluster))
    other_nodes = [node for node in cluster.list_nodes("log") if node != restored_node]
    node_directory, copy_directory = cluster.get_node_directory(restored_node), cluster.directory + "/copy"
    time.sleep(2)
    subprocess.run(["cp", "-a", node_directory, copy_directory], check=True)
    for _ in range(9):
        cluster.run_sql(INSERT)
    time.sleep(2)
    cluster.kill_nodes(restored_node)
    if IS_CONTROL:
        shutil.rmtree(node_directory)
    subprocess.run(["cp", "-a", copy_directory + "/.", node_directory], check=True)
    cluster.start_node(restored_node)
    require_result(wait_until_alive(cluster, restored_node), "the restored node did not rejoin")
    print("restore detected:", "copied or restored" in read_node_log(cluster, restored_node))
    time.sleep(5)
    cluster.kill_nodes(*cluster.list_nodes("log"))
    for node in other_nodes:
        shutil.rmtree(cluster.get_node_directory(node))
    for node in cluster.list_nodes("log"):
        cluster.start_node(node)
    wait_until_alive(cluster, *cluster.list_nodes("log"), timeout_seconds=45)
    actual = cluster.try_sql("SELECT count(note) FROM t", 40)
print(f"expected: [(100000,)]\nactual: {actual}")
sys.exit(actual != [(100000,)])
