# Expected failure: CRASH-4
"""Exits 1 if CREATE MATERIALIZED VIEW with several hundred percentile columns ends a node or fails with XX000.
The depth at which a role's stack overflows depends on the JIT compiler, so the script tries several sizes."""
from guards_support import *

COLUMN_COUNTS = (900, 680, 710, 740, 770)
AGGREGATE = "max(score + {})" if IS_CONTROL else "percentile_disc(0.5) WITHIN GROUP (ORDER BY score + {})"

with Cluster("deep_plan", 17350, workers=1, coordinators=3, heap_options={"COORDINATOR": "-Xmx1g"}) as cluster:
    cluster.run_sql("CREATE TABLE answers (score int)")
    print("expected: exited_nodes=[], and each result is CREATE MATERIALIZED VIEW or an error of class 53 or 54")
    has_failed = False
    for column_count in COLUMN_COUNTS:
        columns = ", ".join(f"{AGGREGATE.format(index)} AS column_{index}" for index in range(column_count))
        result = run_with_deadline(cluster, f"CREATE MATERIALIZED VIEW profile AS SELECT {columns} FROM answers", 70)
        time.sleep(1)
        exited_nodes = list_exited_nodes(cluster)
        print(f"actual:   column_count={column_count} exited_nodes={exited_nodes} result={result[:100]!r}")
        has_failed |= bool(exited_nodes) or not result.startswith(("CREATE", "ERROR 53", "ERROR 54"))
        if exited_nodes not in ([], ["frontend-0"]):
            break
        for node_id in exited_nodes:
            cluster.start_node(node_id)
        wait_until(lambda: cluster.run_sql("DROP MATERIALIZED VIEW IF EXISTS profile"), 30)
    cluster.kill_nodes(*cluster.list_nodes())
sys.exit(has_failed)
