"""A replica that has copied a damaged block of an older segment from a peer must be able to serve it: one bit per replica, each repaired before the next, must not lose rows."""
from log_support import *

QUERY = "SELECT count(*), sum(length(note)) FROM t"
REPAIR_MESSAGE = "copies them from its peers"

with Cluster("repaired_segment", 25300, workers=1, log_servers=3, java_options="-XX:TieredStopAtLevel=1", heap_options={"LOG": "-Xmx320m"}) as cluster:
    cluster.run_sql("CREATE TABLE t (note text) WITH (partitions = 1)")
    with cluster.connect() as connection:
        # The rows of small statements are in the segment itself, which is closed at 32 MiB.
        for index in range(1000):
            connection.execute(f"INSERT INTO t SELECT repeat(md5((i + {60 * index})::text), 30) FROM generate_series(1, 60) i")
    expected = cluster.run_sql(QUERY)
    nodes = cluster.list_nodes("log")
    require_result(wait_until(lambda: all(len(list_files(cluster, node, "partitions/*/*.segment")) > 1 for node in nodes), 20), "one segment")
    for node in nodes:
        cluster.kill_nodes(node)
        path = list_files(cluster, node, "partitions/*/*.segment")[0]
        if not IS_CONTROL:
            flip_bit(path, 500_000)
        cluster.start_node(node)
        require_result(wait_until_alive(cluster, node), f"{node} did not rejoin")
        if IS_CONTROL:
            continue
        def is_repair_started():
            cluster.try_sql(QUERY, 10)
            return REPAIR_MESSAGE in read_node_log(cluster, node)
        if not wait_until(is_repair_started, 3):
            # Readers prefer followers, so they now use this one.
            other_node = next(other for other in nodes if other not in (node, get_leader(cluster)))
            cluster.kill_nodes(other_node)
            require_result(wait_until(is_repair_started, 40), f"no read has reached {node}")
            cluster.start_node(other_node)
        time.sleep(3)
        require_result(wait_until_alive(cluster, *nodes), f"{node} did not finish its repair")
        print(f"{node} is repaired, and has the segments", [os.path.basename(path) for path in list_files(cluster, node, "partitions/*/*.segment")])
    wait_until(lambda: cluster.run_sql(QUERY) == expected, 10)
    actual = cluster.try_sql(QUERY)
print(f"expected: {expected}\nactual: {actual}")
sys.exit(actual != expected)
