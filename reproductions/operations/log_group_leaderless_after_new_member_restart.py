# Expected failure: HANG-9
"""Exits 1 if a log group stays without a leader after the replacement of its dead member restarts while it copies the rows."""
from operator_support import *


def load_rows(cluster):
    """Writes 200 MB in large statements, and enough small statements for a Raft snapshot."""
    with cluster.connect() as connection:
        for _ in range(100):
            with connection.cursor().copy("COPY events FROM STDIN") as copy:
                for _ in range(20):
                    copy.write_row([os.urandom(50_000).hex()])
    def insert_rows():
        with cluster.connect() as connection:
            for _ in range(175):
                connection.execute("INSERT INTO events VALUES (%s)", [os.urandom(30_000).hex()])
    threads = [threading.Thread(target=insert_rows) for _ in range(8)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def has_bug():
    with NodeCluster("leaderless_group", 23100) as cluster:
        def has_file(node_id, name):
            return os.path.exists(f"{cluster.get_node_directory(node_id)}/{name}")

        cluster.launch_cluster(["l0", "l1", "l2"])
        cluster.run_sql("CREATE TABLE events (body text)")
        load_rows(cluster)
        cluster.kill_nodes("l2")
        cluster.launch_node("l3", "--join")
        cluster.wait_for_nodes(["l3"], "DRAINING")
        addition = threading.Thread(target=cluster.try_sql, args=("CALL termflow.add_log_servers('l0', 'l3')", 60))
        addition.start()
        if IS_CONTROL:
            addition.join()
        # A member writes raft-members once its configuration has four members.
        check_setup(wait_until(lambda: has_file("l0", "raft-members") or has_file("l1", "raft-members"), 60, 0.002), "l3 was not added")
        cluster.kill_nodes("l3")
        print("l3 had caught up before its restart:", has_file("l3", "raft-recovered"))
        cluster.start_node("l3")
        addition.join()

        actual = wait_until(lambda: cluster.run_sql("INSERT INTO events VALUES ('a')"), 55)
        print(cluster.try_sql("SELECT node_id, state, is_leader FROM termflow.nodes WHERE role = 'log' ORDER BY 1"))
        if not actual:
            for node_id in ("l3", "l2"):
                print(f"removal of {node_id}:", cluster.try_sql(f"CALL termflow.remove_log_servers('{node_id}')", 8))
        print(f"write within 60 s of the restart: expected=INSERT 0 1 actual={actual}")
        return not actual


run_main(has_bug)
