# Expected failure: HANG-5
"""Exits 1 if concurrent UPDATEs exceed the log's disk reserve of 512 MiB, so that all log servers leave their group and DROP TABLE does not bring them back.
With --control, the same statements run one at a time."""
from concurrent.futures import ThreadPoolExecutor
from harness import *
from log_support import *

LIMIT_BYTES = 4 << 30


def get_free_mebibytes(cluster, node_id):
    paths = [path for path in list_files(cluster, node_id, "**") if os.path.isfile(path)]
    return (LIMIT_BYTES - sum(map(os.path.getsize, paths))) >> 20


with Cluster("updates_fill_disk", 17480, workers=1, log_servers=3, arguments=["--disk", "log=4GB"]) as cluster:
    log_nodes = cluster.list_nodes("log")
    cluster.run_sql("CREATE TABLE other (id int)")
    cluster.run_sql("CREATE TABLE documents (id int PRIMARY KEY, version int, body text)")
    cluster.run_sql("INSERT INTO documents SELECT i, 0, repeat(md5(i::text), 250) FROM generate_series(1, 3000) i")
    for node in log_nodes:
        # A sparse file counts towards --disk, in place of the rows of other tables.
        with open(cluster.get_node_directory(node) + "/other-data", "wb") as file:
            file.truncate((get_free_mebibytes(cluster, node) - 600) << 20)
    for _ in range(2):
        time.sleep(0.5)
        cluster.run_sql("INSERT INTO other VALUES (1)")
    # Each statement logs about 46 MiB.
    with ThreadPoolExecutor(1 if IS_CONTROL else 20) as pool:
        results = list(pool.map(lambda _: cluster.try_sql("UPDATE documents SET version = version + 1", 60)[:11], range(20)))
    print("results:", {result: results.count(result) for result in set(results)})
    print("free MiB:", {node: get_free_mebibytes(cluster, node) for node in log_nodes})
    print("drop:", cluster.try_sql("DROP TABLE documents"))
    time.sleep(10)
    outcomes = []
    def try_insert():
        outcomes.append(cluster.try_sql("INSERT INTO other VALUES (2)", 40))
        return outcomes[-1] == "INSERT 0 1"
    wait_until(try_insert, 25, 1)
    print("states:", cluster.try_sql("SELECT node_id, state FROM termflow.nodes WHERE role = 'log' ORDER BY 1"))
    print("free MiB:", {node: get_free_mebibytes(cluster, node) for node in log_nodes})
print(f"expected after the DROP: INSERT 0 1\nactual: {outcomes[-1]}")
sys.exit(outcomes[-1] != "INSERT 0 1")
