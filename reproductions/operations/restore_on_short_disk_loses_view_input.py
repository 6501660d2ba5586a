"""Exits 1 if a restore succeeds with a view whose input was compacted away while the log disk was short.

With --control, the restore is equally slow, but the disk does not become short.
"""

import signal
import subprocess
import time

from harness import Cluster, wait_until
from operator_support import IS_CONTROL, check_setup, create_backup_path, require_command, run_main

# A disk of 8 GiB is short below 1.5 GiB of free space, and refuses writes below 0.5 GiB.
FILLER_BYTES = 6500 << 20
PAUSE_SECONDS = 20
TEXT_EXPRESSION = "repeat(md5(n::text), 300)"


def create_relations(cluster):
    cluster.run_sql("CREATE TABLE trucks (id int PRIMARY KEY, rate int, note text)")
    cluster.run_sql("CREATE TABLE archive (note text)")
    cluster.run_sql("CREATE TABLE trips (id int)")
    cluster.run_sql("CREATE MATERIALIZED VIEW total AS SELECT sum(rate) FROM trips JOIN trucks USING (id)")
    cluster.run_sql("INSERT INTO trips VALUES (1), (2)")
    for first_id in range(0, 10_000, 1000):
        series = f"generate_series({first_id}, {first_id + 999}) n"
        cluster.run_sql(f"INSERT INTO trucks SELECT n, 1, {TEXT_EXPRESSION} FROM {series}")
    # These outdated rows make a compaction due only on a short disk.
    for index in range(4):
        cluster.run_sql(f"UPDATE trucks SET rate = 2 WHERE id / 1000 = {index}")
    for _ in range(6):
        cluster.run_sql(f"INSERT INTO archive SELECT {TEXT_EXPRESSION} FROM generate_series(1, 2000) n")
    cluster.run_sql("FLUSH")


def restore_slowly(cluster, backup_path):
    """Returns the exit status. The pause and the sparse file stand for a large table that follows trucks."""
    command = ["bin/termflow", "restore", backup_path, "--frontend", f"127.0.0.1:{cluster.port}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
        try:
            has_rows = wait_until(lambda: cluster.run_sql('SELECT 1 FROM "archive (replacement)" LIMIT 1'), 60, 0.01)
            check_setup(has_rows, "the restore did not reach the table archive")
            process.send_signal(signal.SIGSTOP)
            with open(cluster.get_node_directory("log-0") + "/filler", "w") as filler:
                filler.truncate(0 if IS_CONTROL else FILLER_BYTES)
            time.sleep(PAUSE_SECONDS)
            check_setup(cluster.run_sql('SELECT 1 FROM "archive (replacement)" LIMIT 1'), "the restore has ended")
            process.send_signal(signal.SIGCONT)
            print(process.communicate(timeout=120)[0])
        finally:
            process.kill()
    return process.returncode


def has_bug():
    with create_backup_path() as backup_path:
        with Cluster("short_restore_source", 24900, workers=1) as cluster:
            create_relations(cluster)
            require_command(cluster, "backup", backup_path)
        with Cluster("short_restore_target", 24900, workers=1, arguments=["--disk", "log=8GB"]) as cluster:
            if restore_slowly(cluster, backup_path) != 0:
                check_setup(not IS_CONTROL, "the restore failed")
                return False
            cluster.run_sql("UPDATE trucks SET rate = 5 WHERE id = 1")
            cluster.run_sql("FLUSH")
            actual = cluster.run_sql("TABLE total")
            print(f"expected: [(7,)]; actual: {actual}", cluster.run_sql("SELECT last_error FROM termflow.views"))
            return actual != [(7,)]


run_main(has_bug)
