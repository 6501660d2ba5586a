"""Exits 1 if a query of UPDATE statements fails, although each fits in the log server's memory."""
from operator_support import *

UPDATES = [f"UPDATE items SET version = 1 WHERE id / 100000 = {index}" for index in range(6)]


def has_bug():
    with Cluster("script_of_updates", 21520, workers=1, heap_options={"LOG": "-Xmx500m"}) as cluster:
        cluster.run_sql("CREATE TABLE items (id int PRIMARY KEY, version int, note text)")
        insert_series(cluster, "items", "n, 0, repeat('x', 100)", 600_000)
        results = [cluster.try_sql(query, 60) for query in (UPDATES if IS_CONTROL else ["; ".join(UPDATES)])]
        print(results, f"log_pid={cluster.find_pid('log-0')}")
        return any(result.startswith("ERROR") for result in results)


run_main(has_bug)
