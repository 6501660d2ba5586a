"""Exits 1 if an older copy of the only coordinator undoes an acknowledged DROP that two of three log servers have witnessed (NODE-17, LOSS-14).

The third is paused, not killed, during the DROP. The coordinator must still wait for one of the witnesses.
Otherwise that log server follows the copy, and then refuses the current directory.
With --control, the log server is killed instead.
"""
from pathlib import Path
from operator_support import *
from log_support import copy_node_directory, read_node_log

TABLE_QUERY = "SELECT table_name FROM information_schema.tables WHERE table_schema = 'public' ORDER BY 1"
WITNESS_IDS = ("l3", "l4")


def signal_witnesses(cluster, signal_number):
    for node_id in WITNESS_IDS:
        cluster.signal_node(node_id, signal_number)


def has_bug(witness_delay_seconds=3.5):
    with NodeCluster("paused_log_older_coordinator" + "_control" * IS_CONTROL, 24200) as cluster:
        cluster.environment["TERMFLOW_JAVA_OPTIONS"] = "-XX:TieredStopAtLevel=1"
        cluster.launch_cluster(["l1", *WITNESS_IDS], ("w2", "f0"))
        cluster.run_sql("CREATE TABLE kept (id int)")
        cluster.run_sql("CREATE TABLE dropped (id int)")
        directory, copy_directory, current_directory = cluster.get_node_directory("c0"), cluster.directory + "/copy", cluster.directory + "/current"
        if IS_CONTROL:
            cluster.kill_nodes("l1")
        else:
            cluster.signal_node("l1", signal.SIGSTOP)
        check_setup(wait_until(lambda: get_node_states(cluster)["l1"] == "DEAD", 30), "l1 is not DEAD")
        copy_node_directory(cluster, "c0", copy_directory)
        cluster.run_sql("DROP TABLE dropped")
        cluster.kill_nodes("c0", "f0", "w2")
        # The log servers are the only witnesses, as if the frontend and the worker had been replaced.
        for node_id in ("f0", "w2"):
            Path(cluster.get_node_directory(node_id), "coordinator-position").unlink(missing_ok=True)
        os.rename(directory, current_directory)
        os.rename(copy_directory, directory)
        if IS_CONTROL:
            cluster.start_node("l1")
        else:
            cluster.signal_node("l1", signal.SIGCONT)
        cluster.start_node("f0")
        cluster.start_node("w2")
        time.sleep(5)
        signal_witnesses(cluster, signal.SIGSTOP)
        log_length = len(read_node_log(cluster, "c0"))
        cluster.start_node("c0")
        check_setup(wait_until(lambda: "lead" in read_node_log(cluster, "c0")[log_length:], 30, 0.02), "c0 does not lead")
        (resumption := threading.Timer(witness_delay_seconds, signal_witnesses, [cluster, signal.SIGCONT])).start()
        tables_of_copy = wait_until(lambda: cluster.run_sql(TABLE_QUERY, 3), 4, 0.05)
        write_result = cluster.try_sql("INSERT INTO dropped VALUES (1)", 3)
        resumption.join()
        check_setup(wait_until(lambda: not cluster.find_pid("c0"), 20), "the witnesses did not stop the copy")
        print(f"expected from the copy: no tables, and a failed write\nactual: {tables_of_copy}; {write_result}")
        shutil.rmtree(directory)
        os.rename(current_directory, directory)
        cluster.kill_nodes("f0")
        cluster.start_node("c0")
        cluster.start_node("f0")
        tables = wait_until(lambda: cluster.run_sql(TABLE_QUERY, 3) if cluster.find_pid("c0") else
                            re.findall("the only coordinator.*", read_node_log(cluster, "c0"))[-1], 30)
        print(f"expected from the current directory: [('kept',)]\nactual: {tables}")
        return isinstance(tables_of_copy, list) or tables != [("kept",)]


if __name__ == "__main__":
    run_main(has_bug)
