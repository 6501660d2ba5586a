"""Exits 1 if an UPDATE of a table that exceeds the log leader's memory fails or waits while that leader's disk hangs.

The leader reads a page of the table before it appends an entry or stores a block, so it never resigns (NODE-2).
With --control, a follower's disk hangs instead.
"""
from hung_disk_support import preload_hung_disk_library
from log_support import *

MAX_DELAY_SECONDS = 25
ROW_COUNT = 600_000
STATEMENT_ROW_COUNT = 20_000

with tempfile.TemporaryDirectory() as directory:
    cluster = Cluster(f"hung-keyed-{os.getpid()}", 7400, workers=1, log_servers=3, java_options="-XX:TieredStopAtLevel=1",
                      heap_options={"LOG": "-Xmx256m"})
    preload_hung_disk_library(cluster, directory)
    with cluster:
        cluster.run_sql("CREATE TABLE accounts (id integer PRIMARY KEY, note text)")
        for first_id in range(0, ROW_COUNT, STATEMENT_ROW_COUNT):
            require_result(wait_until(lambda: cluster.run_sql(
                f"INSERT INTO accounts SELECT i, repeat(md5(i::text), 5) FROM generate_series({first_id}, {first_id + STATEMENT_ROW_COUNT - 1}) i"
                " ON CONFLICT DO NOTHING"), 60), "the rows were not inserted")
        cluster.run_sql("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM accounts")
        time.sleep(5)
        cluster.run_sql("UPDATE accounts SET note = 'loaded' WHERE id = 0")
        leader = get_leader(cluster)
        target = next(node_id for node_id in cluster.list_nodes("log") if (node_id == leader) != IS_CONTROL)
        os.symlink(cluster.get_node_directory(target), directory + "/hung")
        start_time = time.time()
        result = cluster.try_sql(f"UPDATE accounts SET note = 'changed' WHERE id IN {tuple(range(1, ROW_COUNT, ROW_COUNT // 10))}", 60)
        delay_seconds = time.time() - start_time
        print(f"hung disk: {target}; leader before: {leader}, after: {get_leader(cluster)}; after {delay_seconds:.1f} s: {result}")
        os.unlink(directory + "/hung")
sys.exit(int(result != "UPDATE 10" or delay_seconds > MAX_DELAY_SECONDS))
