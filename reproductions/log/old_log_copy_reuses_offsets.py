# Expected failure: LOSS-14
"""Exits 1 if the only log server accepts an older copy of its directory that lacks a write acknowledged while the coordinator was down."""
from harness import *
from log_support import *

with Cluster("old_log", 17450, workers=1) as cluster:
    cluster.run_sql("CREATE TABLE t (id int) WITH (partitions = 1)")
    connection = cluster.connect()
    # Each event loop of the frontend learns the log server at its first write.
    for _ in range(32):
        connection.execute("INSERT INTO t VALUES (1)")
    node_directory, copy_directory = cluster.get_node_directory("log-0"), cluster.directory + "/copy"
    time.sleep(3)
    shutil.copytree(node_directory, copy_directory, symlinks=True)
    time.sleep(5)
    with connection:
        with connection.cursor().copy("COPY t FROM STDIN") as copy:
            copy.write("2\n3\n")
            cluster.kill_nodes("coordinator-0")
            time.sleep(2)
    print("COPY was acknowledged while the coordinator was down")
    cluster.kill_nodes(*cluster.list_nodes())
    if not IS_CONTROL:
        shutil.rmtree(node_directory)
        os.rename(copy_directory, node_directory)
    start = cluster.start_all()
    actual = wait_until(lambda: not start.returncode and cluster.run_sql("SELECT DISTINCT id FROM t ORDER BY 1", 10), 15)
    if not actual:
        print("refused:", start.stderr.strip() or read_node_log(cluster, "log-0")[-300:])
        sys.exit(2 if IS_CONTROL else 0)
print(f"expected: a refusal, or [(1,), (2,), (3,)]\nactual: {actual}")
sys.exit(actual != [(1,), (2,), (3,)])
