"""Exits 1 if comments, added columns or tables that a block creates end a coordinator of 128 MB, instead of being refused with 53200,
or if the full catalog cannot be changed or emptied. With --control, the texts are short."""
import itertools
from guards_support import *

TEXT, TABLE_COUNT = "x" * (10 if IS_CONTROL else 300_000), 30 if IS_CONTROL else 400
SCRIPTS = [["CREATE TABLE t{index} (id int)", "ALTER TABLE t{index} ADD COLUMN note text DEFAULT '{text}'"],
           ["CREATE TABLE t{index} (id int, note text)", "COMMENT ON COLUMN t{index}.note IS '{text:.10000}'"],
           ["BEGIN; CREATE TABLE t{index} (id int, note text DEFAULT '{text}'); COMMIT"]]

failures = []
with Cluster("catalog_changes", 17370, workers=1, heap_options={"COORDINATOR": ""}, arguments=["--memory", "coordinator=128MB"]) as cluster:
    for templates in SCRIPTS:
        for index, template in itertools.product(range(TABLE_COUNT), templates):
            if (result := cluster.try_sql(template.format(index=index, text=TEXT), 10)).startswith("ERROR"):
                break
        print(f"{template}: {index=} {result=}")
        if list_exited_nodes(cluster) or result.startswith("ERROR 53200") == IS_CONTROL:
            failures.append(f"{template}: {list_exited_nodes(cluster)} exited")
            break
        for statement in ["ALTER TABLE t0 SET (retention = '1 hour')", "ALTER TABLE t0 DROP COLUMN note",
                          "DROP TABLE IF EXISTS " + ", ".join(f"t{number}" for number in range(index + 1))]:
            if (result := cluster.try_sql(statement)).startswith("ERROR"):
                failures.append(f"{statement}: {result}")
print(f"expected: failures=[]\nactual:   {failures=}")
sys.exit(bool(failures))
