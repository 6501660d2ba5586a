"""Exits 1 if a full catalog refuses a block that drops more than it creates, or admits one that drops less."""
from guards_support import *

COLUMNS = "(id int, note text DEFAULT '" + "x" * 300_000 + "')"

with Cluster("shrinking_block", 17370, workers=1, heap_options={"COORDINATOR": ""}, arguments=["--memory", "coordinator=128MB"]) as cluster:
    cluster.run_sql("CREATE TABLE small (id int)")
    if not any(cluster.try_sql(f"CREATE TABLE t{index} {COLUMNS}").startswith("ERROR 53200") for index in range(400)):
        raise RuntimeError("400 tables did not fill the catalog")
    actual = [cluster.try_sql(f"BEGIN; DROP TABLE {names}; CREATE TABLE successor {COLUMNS}; COMMIT") for names in ("small", "t0, t1")]
    actual.append(cluster.try_sql("TABLE successor"))
print(f"expected: 53200, no error, []; actual: {actual}")
sys.exit(not actual[0].startswith("ERROR 53200") or actual[2] != [])
