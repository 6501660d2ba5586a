"""Exits 1 if a table is lost after a failure of all nodes, when one coordinator had missed it and another returns with older files.
It also exits 1 if the same two coordinators do not resume by themselves with their current files."""
from harness import *
from log_support import *

QUERY = "SELECT count(*) FROM termflow.relations WHERE relation_name = 'later'"

with Cluster("restored_coordinator", 17710, workers=1, coordinators=3) as cluster:
    def restart_without(missing_node):
        for node in cluster.list_nodes():
            if node != missing_node:
                cluster.start_node(node)

    cluster.run_sql("CREATE TABLE earlier (id int)")
    missing_node = get_leader(cluster, "coordinator")
    cluster.kill_nodes(*cluster.list_nodes())
    restart_without(missing_node)
    if not wait_until(lambda: cluster.run_sql(QUERY, 5), 60):
        print("two intact coordinators did not resume")
        sys.exit(1)
    cluster.start_node(missing_node)
    require_result(wait_until_alive(cluster, *cluster.list_nodes("coordinator")), "the coordinators did not rejoin")

    leader = get_leader(cluster, "coordinator")
    restored_node, lagging_node = [node for node in cluster.list_nodes("coordinator") if node != leader]
    paths = dict(os.environ, NODE=cluster.get_node_directory(restored_node), COPY=cluster.directory + "/copy")
    time.sleep(2)
    copy_node_directory(cluster, restored_node, paths["COPY"])
    cluster.kill_nodes(lagging_node)
    cluster.run_sql("CREATE TABLE later (id int)")
    cluster.kill_nodes(*cluster.list_nodes())
    if not IS_CONTROL:
        subprocess.run('cd "$COPY" && find raft -type f -exec cp {} "$NODE"/{} ";"', shell=True, env=paths, check=True)
    restart_without(leader)
    print("while the former leader is down:", wait_until(lambda: cluster.run_sql(QUERY, 5), 20))
    cluster.start_node(leader)
    actual = require_result(wait_until(lambda: cluster.run_sql(QUERY), 60), "no answer after the former leader's return")
print(f"expected: [(1,)]\nactual: {actual}")
sys.exit(actual != [(1,)])
