"""Exits 1 if small workers exit, or dependents are wrong, when large changes of a view are read in divided parts."""
from recovery_support import *

DEPENDENT_COUNT, ROW_COUNT = 12, 20000
INPUTS = {"notes": "SELECT id, region, note FROM shipments",
          # The result is computed at each read, so it is larger than the state.
          "repeats": "SELECT id, min(region) AS region, repeat(min(left(note, 20)), 60) AS note FROM shipments GROUP BY id"}
QUERY = "SELECT region, count(*), sum(ascii(note) * length(note) + id) AS total FROM {} GROUP BY region"

with Cluster("divided_parts", 17510, workers=3, heap_options={"WORKER": ""}, arguments=["--memory", "worker=256MB"]) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE shipments (id int PRIMARY KEY, region int, note text)")
    for name, query in INPUTS.items():
        connection.execute(f"CREATE MATERIALIZED VIEW {name} WITH (parallelism = 1) AS {query}")
        for index in range(DEPENDENT_COUNT // len(INPUTS)):
            connection.execute(f"CREATE MATERIALIZED VIEW {name}_{index} WITH (parallelism = 2) AS {QUERY.format(name)}")
    failures = []
    for statement in [
            f"INSERT INTO shipments SELECT n, n % 10, repeat(md5(n::text), 30) FROM generate_series(1, {ROW_COUNT}) n",
            "UPDATE shipments SET note = 'x' || note WHERE id % 2 = 0",
            "ALTER MATERIALIZED VIEW notes SET (parallelism = 2)",
            "ALTER MATERIALIZED VIEW repeats SET (parallelism = 3)",
            "DELETE FROM shipments WHERE id % 7 = 0"]:
        connection.execute(statement)
        result = cluster.try_sql("FLUSH", 90)
        failures += [f"{node} exited" for node in cluster.list_nodes("worker") if not cluster.find_pid(node)]
        if failures:
            break
        for name, query in INPUTS.items():
            expected = cluster.run_sql(QUERY.format(f"({query}) AS input") + " ORDER BY 1", 60)
            failures += [f"{name}_{index} is wrong after {statement}, and FLUSH gave {result}" for index in range(DEPENDENT_COUNT // len(INPUTS))
                         if cluster.try_sql(f"SELECT * FROM {name}_{index} ORDER BY 1") != expected]
print(f"expected: []\nactual:   {failures}")
sys.exit(len(failures) > 0)
