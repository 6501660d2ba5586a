# Expected failure: HANG-5
"""Exits 1 if a log follower whose --disk limit is filled by a table stays out of its group after that table is dropped."""
from harness import *
from log_support import *


def get_used_bytes(cluster, node_id):
    return sum(os.path.getsize(path) for path in list_files(cluster, node_id, "**") if os.path.isfile(path))


LIMIT_BYTES = 4 << 30
with Cluster("full_follower", 17470, workers=1, log_servers=3, arguments=["--disk", "log=4GB"]) as cluster:
    cluster.run_sql("CREATE TABLE small (id int)")
    cluster.run_sql("CREATE TABLE large (note text)")
    leader = get_leader(cluster)
    follower = next(node for node in cluster.list_nodes("log") if node != leader)
    if not IS_CONTROL:
        # A sparse file counts towards --disk, and leaves this follower 150 MiB, as on a smaller disk.
        with open(cluster.get_node_directory(follower) + "/other-data", "wb") as file:
            file.truncate(LIMIT_BYTES - (150 << 20))
    for _ in range(30):
        cluster.run_sql("INSERT INTO large SELECT repeat(md5(i::text), 30) FROM generate_series(1, 10000) i")
    print(f"{follower} exceeds its limit by {(get_used_bytes(cluster, follower) - LIMIT_BYTES) >> 20} MiB")
    cluster.run_sql("DROP TABLE large")
    require_result(wait_until(lambda: not list_files(cluster, leader, "rows/*.rows"), 30), "the leader kept the dropped rows")
    has_rejoined = wait_until_alive(cluster, follower, timeout_seconds=40)
    if not has_rejoined:
        cluster.kill_nodes(follower)
        cluster.start_node(follower)
        print("rejoined after a restart:", bool(wait_until_alive(cluster, follower, timeout_seconds=30)))
    print("states:", cluster.try_sql("SELECT node_id, state FROM termflow.nodes WHERE role = 'log' ORDER BY 1"))
    print("row files of the follower:", len(list_files(cluster, follower, "rows/*.rows")))
print(f"expected: {follower} is ALIVE within 40 s of the removal\nactual: {'ALIVE' if has_rejoined else 'not ALIVE'}")
sys.exit(not has_rejoined)
