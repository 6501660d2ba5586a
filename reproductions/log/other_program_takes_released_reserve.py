# Expected failure: HANG-5 (intermittent)
"""Exits 1 if retention frees none of 700 MiB of expired rows, because the program that has filled the log disks also takes the space
of the released reserve file. With --control, that program has stopped writing."""
import contextlib
from harness import *
from log_support import *

LIMIT_BYTES, RESERVE_BYTES = 4 << 30, 192 << 20


def get_size(path):
    with contextlib.suppress(FileNotFoundError):
        return os.path.getsize(path)
    return 0


def occupy_space(directory, byte_count):
    """A sparse file counts towards --disk, in place of the files of another program."""
    with open(directory + "/other-data", "ab") as file:
        file.truncate(byte_count)


with Cluster("released_reserve", 17710, workers=1, log_servers=3, arguments=["--disk", "log=4GB"]) as cluster:
    cluster.run_sql("CREATE TABLE events (note text)")
    for _ in range(80):
        cluster.run_sql("INSERT INTO events SELECT repeat(md5(i::text), 300) FROM generate_series(1, 1000) i")
    other_bytes = {}
    for node in cluster.list_nodes("log"):
        directory = cluster.get_node_directory(node)
        require_result(wait_until(lambda: get_size(directory + "/reserve") >= RESERVE_BYTES, 30), f"{node} has no reserve file")
        other_bytes[directory] = LIMIT_BYTES - sum(map(get_size, list_files(cluster, node, "**"))) + (64 << 20)
    for directory, byte_count in other_bytes.items():
        occupy_space(directory, byte_count)
    require_result(wait_until(lambda: not cluster.run_sql("SELECT 1 FROM termflow.nodes WHERE role = 'log' AND state = 'ALIVE'"), 20),
                   "the servers do not report their full disks")
    cluster.run_sql("ALTER TABLE events SET (retention = '1 second')")

    def take_released_space():
        for directory in [directory for directory in other_bytes if not get_size(directory + "/reserve")]:
            occupy_space(directory, other_bytes.pop(directory) + RESERVE_BYTES * (not IS_CONTROL))
        return not other_bytes
    wait_until(take_released_space, 10, 0.001)
    is_freed = bool(wait_until(lambda: sum(map(get_size, list_files(cluster, "log-0", "**"))) < LIMIT_BYTES - (512 << 20), 20))
print(f"expected: is_freed=True\nactual:   {is_freed=}")
sys.exit(not is_freed)
