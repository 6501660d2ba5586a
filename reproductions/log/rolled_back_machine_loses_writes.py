"""Exits 1 if acknowledged writes are lost when, of three machines with every role, one has missed them, one is rolled back, and one is down."""
from harness import *
from log_support import *

with Cluster("rolled_back_machine", 17730, workers=3, coordinators=3, log_servers=3, frontends=3,
             heap_options={"WORKER": "-Xmx400m", "LOG": "-Xmx400m"}) as cluster:
    def list_machine(index):
        return [node for node in cluster.list_nodes() if node.endswith(f"-{index}")]

    def copy_raft_files(source, target):
        subprocess.run(f'find raft coordinator-position -type f -exec cp --parents {{}} "{target}" ";"', shell=True, cwd=source, stderr=subprocess.DEVNULL)

    def count_rows():
        return cluster.run_sql("SELECT count(*) FROM t", 5, frontend_index=1)

    cluster.run_sql("CREATE TABLE t (id int)")
    cluster.kill_nodes(*list_machine(2))
    require_result(wait_until(lambda: cluster.run_sql("INSERT INTO t VALUES (0)"), 30), "no write without the third machine")
    time.sleep(5)
    copy_directories = {node: f"{cluster.directory}/copy-{node}" for node in ("coordinator-1", "log-1", "worker-1")}
    for node, copy_directory in copy_directories.items():
        os.mkdir(copy_directory)
        copy_raft_files(cluster.get_node_directory(node), copy_directory)
    cluster.run_sql("INSERT INTO t VALUES (1)")
    cluster.kill_nodes(*cluster.list_nodes())
    if not IS_CONTROL:
        for node, copy_directory in copy_directories.items():
            copy_raft_files(copy_directory, cluster.get_node_directory(node))
    for node in list_machine(1) + list_machine(2):
        cluster.start_node(node)
    actual = wait_until(count_rows, 90)
print(f"expected: no answer, or [(2,)]\nactual: {actual}")
sys.exit(actual not in (None, [(2,)]))
