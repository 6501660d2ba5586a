"""Exits 1 if a worker directory from before a restore is accepted, and its checkpoints replace a restored view's state."""
from operator_support import *

VIEW_QUERY = "SELECT account, sum(amount) AS total FROM payments GROUP BY account"


def has_bug():
    with NodeCluster("previous_cluster", 21200, ["c0", "c1", "c2"]) as cluster, create_backup_path() as backup_path:
        cluster.launch_cluster(["l0"], ["w0", "f0"])
        cluster.run_sql("CREATE TABLE payments (account int PRIMARY KEY, amount int)")
        cluster.run_sql("INSERT INTO payments VALUES (1, 666), (2, 666)")
        cluster.run_sql(f"CREATE MATERIALIZED VIEW totals AS {VIEW_QUERY}")
        cluster.run_sql("UPDATE payments SET amount = 10")
        cluster.run_sql("FLUSH")
        require_command(cluster, "backup", backup_path)

        # The cluster is created again from the backup. Worker w0 is down meanwhile, and keeps its directory.
        cluster.kill_nodes(*cluster.processes)
        for node_id in cluster.processes:
            if node_id != "w0" or IS_CONTROL:
                shutil.rmtree(cluster.get_node_directory(node_id))
        del cluster.processes["w0"]
        cluster.launch_cluster(["l0"], ["w1", "f0"])
        require_command(cluster, "restore", backup_path)
        cluster.launch_node("w0")
        if not wait_until(lambda: cluster.find_pid("w0") is None or get_node_states(cluster).get("w0") == "ALIVE", 30):
            raise SetupError("w0 neither registered nor exited")
        if cluster.find_pid("w0") is None:
            print("w0 refused its directory")
            return False
        require_command(cluster, "drain", "w1")
        cluster.run_sql("FLUSH")
        expected = cluster.run_sql(f"{VIEW_QUERY} ORDER BY account")
        actual = cluster.try_sql("SELECT * FROM totals ORDER BY account")
        print(f"expected={expected} actual={actual} status={cluster.run_sql('SELECT state, last_error FROM termflow.views')}")
        return actual != expected


run_main(has_bug)
