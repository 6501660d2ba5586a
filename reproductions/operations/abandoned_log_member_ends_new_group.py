"""Exits 1 if one directory of an abandoned log group ends the other members of the group that has replaced it.

With --control, that log server restarts with its current directory.
"""

from pathlib import Path

from abandoned_log_support import ROW_COUNT, replace_log_group, restart_log_servers
from harness import wait_until
from operator_support import IS_CONTROL, NodeCluster, run_main


def has_bug():
    with NodeCluster("abandoned_log_member", 24700) as cluster:
        replace_log_group(cluster)
        restart_log_servers(cluster, ["l2"], uses_abandoned_directories=not IS_CONTROL)

        def list_exited_ids():
            return [node_id for node_id in ("l0", "l1") if not cluster.find_pid(node_id)]

        wait_until(lambda: len(list_exited_ids()) == 2, 20)
        for node_id in list_exited_ids():
            log_lines = Path(cluster.directory, f"logs/{node_id}.log").read_text().splitlines()
            print(*[line for line in log_lines if " stops: " in line])
        actual = cluster.try_sql("SELECT count(*) FROM events", 10)
        print(f"exited: {list_exited_ids()}; expected: [({ROW_COUNT},)]; actual: {actual}")
        return bool(list_exited_ids()) or actual != [(ROW_COUNT,)]


run_main(has_bug)
