# Expected failure: LOSS-12
"""Exits 1 if a log server whose files were restored from an older copy votes and acknowledged writes are lost.
--method selects the restore; the default overwrites the regular files of raft/ in place. Other methods are in RESTORE_COMMANDS."""
from harness import *
from log_support import *

RESTORE_COMMANDS = {
    "in-place": 'cd "$COPY" && find raft -type f -exec cp {} "$NODE"/{} ";"',
    "cp-a": 'cp -a "$COPY"/. "$NODE"',
    "cp-r": 'cp -r "$COPY"/. "$NODE"',
    "tar": 'tar -C "$COPY" -c . | tar -C "$NODE" -x',
    "rsync-a": 'rsync -a "$COPY"/ "$NODE"',
    "rsync-inplace": 'rsync -a --inplace "$COPY"/ "$NODE"',
    "rsync-r": 'rsync -r "$COPY"/ "$NODE"',
    "rsync-r-inplace": 'rsync -r --inplace "$COPY"/ "$NODE"',
}
method = sys.argv[sys.argv.index("--method") + 1] if "--method" in sys.argv else "in-place"

with Cluster("restored_member", 17420, workers=1, log_servers=3) as cluster:
    cluster.run_sql("CREATE TABLE t (id int)")
    cluster.run_sql("INSERT INTO t VALUES (0)")
    leader = get_leader(cluster)
    restored_node, lagging_node = [node for node in cluster.list_nodes("log") if node != leader]
    paths = dict(os.environ, NODE=cluster.get_node_directory(restored_node), COPY=cluster.directory + "/copy")
    time.sleep(3)
    cluster.kill_nodes(lagging_node)
    subprocess.run('cp -a "$NODE" "$COPY"', shell=True, env=paths, check=True)
    for index in range(1, 21):
        cluster.run_sql(f"INSERT INTO t VALUES ({index})")
    cluster.kill_nodes(leader, restored_node)
    if not IS_CONTROL:
        subprocess.run(RESTORE_COMMANDS[method], shell=True, env=paths, check=True, stdout=subprocess.DEVNULL)
    cluster.start_node(restored_node)
    cluster.start_node(lagging_node)
    print("while the former leader is down:", wait_until(lambda: cluster.run_sql("SELECT count(*) FROM t", 10), 25))
    print("restore detected:", "copied or restored" in read_node_log(cluster, restored_node))
    cluster.start_node(leader)
    wait_until_alive(cluster, leader)
    actual = require_result(wait_until(lambda: cluster.run_sql("SELECT count(*) FROM t"), 40), "no answer after the former leader's return")
print(f"method: {method}\nexpected: [(21,)]\nactual, with all nodes running: {actual}")
sys.exit(actual != [(21,)])
