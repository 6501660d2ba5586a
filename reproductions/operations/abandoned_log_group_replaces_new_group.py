"""Exits 1 if the directories of an abandoned log group are accepted after a new group has acknowledged writes.

With --control, the log servers restart with their current directories.
"""

from abandoned_log_support import LOG_SERVER_IDS, ROW_COUNT, replace_log_group, restart_log_servers
from harness import wait_until
from operator_support import IS_CONTROL, NodeCluster, check_setup, run_main


def has_bug():
    with NodeCluster("abandoned_log_group", 24600) as cluster:
        replace_log_group(cluster)
        restart_log_servers(cluster, LOG_SERVER_IDS, uses_abandoned_directories=not IS_CONTROL)
        # A group that refuses these directories answers no query.
        actual = wait_until(lambda: cluster.run_sql("SELECT count(*) FROM events", 5), 30)
        check_setup(actual or not IS_CONTROL, "the group did not return with its current directories")
        print(f"expected: [({ROW_COUNT},)] or no result; actual: {actual}")
        return actual not in (None, [(ROW_COUNT,)])


run_main(has_bug)
