"""Exits 1 if a repeated backup deletes the saved state of a view that the cluster has lost and cannot rebuild.

With --control, the worker restarts with its directory.
"""

import shutil
import time

from harness import Cluster, wait_until
from operator_support import IS_CONTROL, check_setup, create_backup_path, require_command, run_main, run_on_frontend

# Retention deletes the rows one round of 2 s after it has hidden them from new readers.
DELETION_DELAY_SECONDS = 5


def has_bug():
    with Cluster("backup_of_lost_view", 25300, workers=1) as cluster, create_backup_path() as backup_path:
        cluster.run_sql("CREATE TABLE events (id int) WITH (retention = '1 second')")
        cluster.run_sql("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM events")
        cluster.run_sql("INSERT INTO events VALUES (1), (2)")
        cluster.run_sql("FLUSH")
        check_setup(wait_until(lambda: not cluster.run_sql("TABLE events"), 60), "the rows did not expire")
        time.sleep(DELETION_DELAY_SECONDS)
        require_command(cluster, "backup", backup_path)

        cluster.kill_nodes("worker-0")
        if not IS_CONTROL:
            shutil.rmtree(cluster.get_node_directory("worker-0"))
        cluster.start_node("worker-0")
        expected_state = "RUNNING" if IS_CONTROL else "SUSPENDED"
        has_state = wait_until(lambda: cluster.run_sql("SELECT state FROM termflow.views") == [(expected_state,)], 60)
        check_setup(has_state, f"the view is not {expected_state}")
        print("repeated backup:", run_on_frontend(cluster, "backup", backup_path))

        cluster.run_sql("DROP TABLE events CASCADE")
        print("restore:", run_on_frontend(cluster, "restore", backup_path))
        actual = cluster.try_sql("TABLE total")
        print(f"expected: [(2,)]; actual: {actual}")
        return actual != [(2,)]


run_main(has_bug)
