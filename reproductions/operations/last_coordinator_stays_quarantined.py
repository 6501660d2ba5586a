# Expected failure: HANG-9
"""Exits 1 if the coordinator that remains of two stays QUARANTINED after it was restarted during the other's removal."""
from operator_support import *

REMOVAL = "CALL termflow.remove_coordinators('c1')"


def has_bug():
    with NodeCluster("last_coordinator", 21500) as cluster:
        cluster.launch_cluster(["l0"])
        cluster.launch_node("c1", "--join")
        cluster.wait_for_nodes(["c1"], "DRAINING")
        # Without catalog changes the addition can hang, as in add_log_servers_hangs_on_idle_group.py.
        with write_in_background(cluster, "CREATE TABLE events (id int); DROP TABLE events"):
            require_command(cluster, "add-coordinators", "c1")
        cluster.coordinator_ids = ["c0", "c1"]
        check_setup(cluster.run_sql("SELECT is_leader FROM termflow.nodes WHERE node_id = 'c0'") == [(True,)], "c0 is not the leader")
        if IS_CONTROL:
            cluster.run_sql(REMOVAL)
        with cluster.connect() as connection:
            # While c1 is frozen, the joint configuration cannot commit.
            def call_removal():
                with contextlib.suppress(psycopg.Error):
                    connection.execute(REMOVAL)
            connection.execute("SET statement_timeout = 3000")
            removal = threading.Thread(target=call_removal)
            cluster.signal_node("c1", signal.SIGSTOP)
            removal.start()
            time.sleep(0.2)
            cluster.kill_nodes("c0")
            cluster.signal_node("c1", signal.SIGCONT)
            cluster.start_node("c0")
            removal.join()
        has_finished = wait_until(lambda: cluster.run_sql(REMOVAL, 10), 45)
        states = check_setup(wait_until(lambda: get_node_states(cluster), 30), "the cluster does not answer")
        print(f"repeated removal has finished: expected=True actual={bool(has_finished)}")
        print(f"state of c0: expected=ALIVE actual={states['c0']}; c1 is {states.get('c1')}")
        return not has_finished or not wait_until(lambda: get_node_states(cluster)["c0"] == "ALIVE", 10)


run_main(has_bug)
