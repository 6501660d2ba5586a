# Expected failure: HANG-10
"""Exits 1 if `cluster start` does not resume a local cluster after a membership command.
Usage: launcher_start_after_removal.py [coordinator | log-group | more-log-groups] [--control]"""
from operator_support import *

# The size of the cluster, the membership command, and the further arguments of the second start.
CASES = {"coordinator": ({"coordinators": 3}, ["remove-coordinators", "coordinator-2"], []),
         "log-group": ({"log_servers": 6}, ["remove-log-group", "log-3"], []),
         "more-log-groups": ({"log_servers": 3}, ["add-log-group", "log-0"], ["--log-groups", 2])}


def has_bug():
    size, command, start_arguments = CASES[next((name for name in sys.argv[1:] if name in CASES), "coordinator")]
    with Cluster("start_after_removal", 21400, workers=1, heap_options={"LOG": "-Xmx400m"}, **size) as cluster:
        cluster.run_sql("CREATE TABLE events (id int)")
        cluster.run_sql("INSERT INTO events VALUES (1)")
        if not IS_CONTROL:
            require_command(cluster, *command)
        cluster.run_command("stop")
        # The launcher itself fails after 300 s, and then kills every node.
        status, output = run_termflow("cluster", "start", "--data-dir", cluster.directory, *start_arguments,
                                      timeout_seconds=90, environment=cluster.environment)
        if start_arguments and status not in (0, None):
            print(f"the arguments were refused: {output}")
            status, output = run_termflow("cluster", "start", "--data-dir", cluster.directory, timeout_seconds=90, environment=cluster.environment)
        print(cluster.try_sql("SELECT node_id, state FROM termflow.nodes ORDER BY 1"))
        print(f"exit status of start within 90 s: expected=0 actual={status} {output}")
        return status != 0


run_main(has_bug)
