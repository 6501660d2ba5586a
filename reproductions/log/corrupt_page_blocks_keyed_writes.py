# Expected failure: HANG-8
"""Exits 1 if one corrupt bit in the leader's page file, a cache that the log can rebuild, keeps failing UPDATEs with XX001."""
from harness import *
from log_support import *

with Cluster("corrupt_page", 17490, workers=1, log_servers=3, heap_options={"LOG": "-Xmx256m"}) as cluster:
    cluster.run_sql("CREATE TABLE accounts (id int PRIMARY KEY, note text)")
    for start in range(0, 400000, 50000):
        cluster.run_sql(f"INSERT INTO accounts SELECT i, md5(i::text) FROM generate_series({start + 1}, {start + 50000}) i")
    page_file = require_result(list_files(cluster, get_leader(cluster), "pages/*"), "no page was evicted")[0]
    if not IS_CONTROL:
        # The first slot holds the least recently used page, with the lowest keys.
        flip_bit(page_file, 100)
    results = []
    def try_update():
        results.append(cluster.try_sql("UPDATE accounts SET note = 'x' WHERE id = 1", 60))
        return results[-1] == "UPDATE 1"
    wait_until(try_update, 20, 1)
print(f"expected: UPDATE 1\nactual, last of {len(results)} attempts: {results[-1]}")
sys.exit(results[-1] != "UPDATE 1")
