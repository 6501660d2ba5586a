"""Exits 1 if a drain leaves the only copy of a running restore's checkpoints on its worker, and the restore succeeds.

With --control, the worker is drained and replaced after the restore.
"""

import contextlib
import shutil
import socket
import subprocess
import threading
import time
from pathlib import Path

from harness import wait_until
from operator_support import IS_CONTROL, NodeCluster, check_setup, create_backup_path, require_command, run_main

VIEW_NAMES = [f"notes_{index}" for index in range(4)]
ROW_COUNT = 30_000


def save_views(cluster, backup_path):
    """Returns the size of a backup that has only the state of the views, because their input has expired."""
    cluster.run_sql("CREATE TABLE events (id int, note text) WITH (retention = '1 second')")
    for name in VIEW_NAMES:
        cluster.run_sql(f"CREATE MATERIALIZED VIEW {name} AS SELECT id, max(note) FROM events GROUP BY id")
    cluster.run_sql(f"INSERT INTO events SELECT n, md5(n::text) FROM generate_series(1, {ROW_COUNT}) n")
    cluster.run_sql("FLUSH")
    check_setup(wait_until(lambda: not cluster.run_sql("TABLE events LIMIT 1"), 60), "the rows did not expire")
    require_command(cluster, "backup", backup_path)
    cluster.run_sql("DROP TABLE events CASCADE")
    return sum(path.stat().st_size for path in Path(backup_path, "objects").iterdir())


@contextlib.contextmanager
def pause_restore(cluster, backup_path, byte_count):
    """Yields a restore whose connection stalls after byte_count bytes, until the end of the block."""
    is_paused, is_resumed = threading.Event(), threading.Event()

    def forward_bytes(source, destination):
        forwarded_count = 0
        with contextlib.suppress(OSError):
            while data := source.recv(4096):
                destination.sendall(data)
                forwarded_count += len(data)
                if forwarded_count > byte_count:
                    is_paused.set()
                    is_resumed.wait()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        command = ["bin/termflow", "restore", backup_path, "--frontend", f"127.0.0.1:{listener.getsockname()[1]}"]
        process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        try:
            listener.settimeout(60)
            client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", cluster.port))
            for sockets in ((client, server), (server, client)):
                threading.Thread(target=forward_bytes, args=sockets, daemon=True).start()
            check_setup(is_paused.wait(60), "the restore sent too few bytes")
            time.sleep(3)  # The frontend stores the chunks that it has received.
            yield process
            is_resumed.set()
            print(*[line for line in process.communicate(timeout=120)[0].splitlines() if "Waiting" not in line])
        finally:
            process.kill()


def replace_worker(cluster):
    """Does nothing more if the drain refuses or waits."""
    cluster.launch_node("w1")
    cluster.wait_for_nodes(["w1"], "ALIVE")
    result = cluster.try_sql("CALL termflow.drain('w0')", 60)
    print(f"drain: {result}")
    if result == "CALL":
        cluster.kill_nodes("w0")
        shutil.rmtree(cluster.get_node_directory("w0"))
        cluster.start_node("w0")
        cluster.wait_for_nodes(["w0"], "DRAINING")


def has_bug():
    with NodeCluster("drain_during_restore", 25200) as cluster, create_backup_path() as backup_path:
        cluster.launch_cluster(["l0"])
        with pause_restore(cluster, backup_path, 0.85 * save_views(cluster, backup_path)) as process:
            if not IS_CONTROL:
                replace_worker(cluster)
        if process.returncode != 0:
            check_setup(not IS_CONTROL, "the restore failed")
            return False
        if IS_CONTROL:
            replace_worker(cluster)
        actual = [cluster.try_sql(f"SELECT count(*) FROM {name}") for name in VIEW_NAMES]
        print(f"expected: [({ROW_COUNT},)] for each view; {actual=}")
        return actual != [[(ROW_COUNT,)]] * len(VIEW_NAMES)


run_main(has_bug)
