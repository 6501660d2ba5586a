# Expected failure: HANG-7
"""Exits 1 if an UPDATE that makes a row larger than a 256 MiB message is not refused, so that a single log server can never send its table again.
With --control, the row has 30 MB."""
from harness import *
from log_support import *

COLUMNS = [f"c{index}" for index in range(18)]

with Cluster("oversized_row", 17550, workers=1, heap_options={"LOG": "-Xmx4g"}) as cluster:
    cluster.run_sql(f"CREATE TABLE t (id int PRIMARY KEY, {', '.join(column + ' text' for column in COLUMNS)})")
    cluster.run_sql("INSERT INTO t (id) VALUES (1)")
    assignments = ", ".join(f"{column} = repeat('x', 15000000)" for column in COLUMNS[:2 if IS_CONTROL else None])
    print("update:", cluster.try_sql(f"UPDATE t SET {assignments} WHERE id = 1"))
    actual = [cluster.try_sql(statement) for statement in ["DELETE FROM t WHERE id = 1", "SELECT * FROM t"]]
print(f"expected of DELETE and SELECT: ['DELETE 1', []]\nactual: {str(actual)[:600]}")
sys.exit(actual != ["DELETE 1", []])
