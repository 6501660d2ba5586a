# Expected failure: HANG-7
"""Exits 1 if SELECT on a keyed table with one row of 20 KB fails with 53200 because of that row's earlier versions.
With --control, the row is updated a tenth as often."""
from concurrent.futures import ThreadPoolExecutor
from harness import *
from log_support import *

CLIENT_COUNT = 16
UPDATES_PER_CLIENT = 100 if IS_CONTROL else 1000


def update_row(cluster):
    with cluster.connect() as connection:
        for _ in range(UPDATES_PER_CLIENT):
            connection.execute("UPDATE documents SET body = %s WHERE id = 1", [os.urandom(10000).hex()])


with Cluster("select_updated_row", 17580, workers=1) as cluster:
    cluster.run_sql("CREATE TABLE documents (id int PRIMARY KEY, body text)")
    cluster.run_sql("INSERT INTO documents VALUES (1, '')")
    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        list(pool.map(lambda _: update_row(cluster), range(CLIENT_COUNT)))
    result = cluster.try_sql("SELECT * FROM documents WHERE id = 1", 60)
actual = result if isinstance(result, str) else [(key, len(body)) for key, body in result]
print(f"expected key and length: [(1, 20000)]\nactual: {actual}")
sys.exit(actual != [(1, 20000)])
