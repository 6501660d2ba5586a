# Expected failure: HANG-8
"""Exits 1 if one corrupt bit in the log leader's copy of a keyed table fails its writes, although two replicas are intact."""
from harness import *
from log_support import *

with Cluster("corrupt_keyed", 17400, workers=1, log_servers=3, heap_options={"LOG": "-Xmx256m"}) as cluster:
    cluster.run_sql("CREATE TABLE accounts (id int PRIMARY KEY, note text)")
    cluster.run_sql("CREATE TABLE events (id int, note text)")
    cluster.run_sql("INSERT INTO accounts SELECT i, md5(i::text) FROM generate_series(1, 20000) i")
    leader = get_leader(cluster)
    followers = [node for node in cluster.list_nodes("log") if node != leader]
    time.sleep(1)
    row_files = {node: require_result(list_files(cluster, node, "rows/*.rows"), "no row file")[0] for node in followers}
    # Later writes evict the rows of accounts from the cache of recent rows.
    for _ in range(20):
        cluster.run_sql("INSERT INTO events SELECT i, md5(i::text) || md5((-i)::text) FROM generate_series(1, 50000) i")
    # The election decides which replica is the corrupt one; it loads the table at its first write.
    restart_node(cluster, leader)
    corrupt_node = get_leader(cluster)
    require_result(corrupt_node in followers, "the restarted node leads again")
    if not IS_CONTROL:
        flip_bit(row_files[corrupt_node], 5000)
    print("read:", cluster.try_sql("SELECT count(*), max(length(note)) FROM accounts"))
    results = []
    def try_update():
        results.append(cluster.try_sql("UPDATE accounts SET note = 'x' WHERE id = 1", 60))
        return results[-1] == "UPDATE 1"
    wait_until(try_update, 30, 1)
print(f"expected: UPDATE 1\nactual, last of {len(results)} attempts: {results[-1]}")
sys.exit(results[-1] != "UPDATE 1" or any("XX001" in result for result in results))
