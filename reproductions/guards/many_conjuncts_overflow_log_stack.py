# Expected failure: CRASH-4
"""Exits 1 if a WHERE clause with many AND operands, within the documented limits, fails with an internal error."""
from guards_support import *

CONJUNCT_COUNT = 100 if IS_CONTROL else 20_000
CONDITION = " AND ".join(f"id <> {-index}" for index in range(1, CONJUNCT_COUNT + 1))

with Cluster("many_conjuncts", 17350, workers=2) as cluster:
    cluster.run_sql("CREATE TABLE events (id int)")
    cluster.run_sql("INSERT INTO events SELECT generate_series(1, 100)")
    query_result = run_with_deadline(cluster, f"SELECT count(*) FROM events WHERE {CONDITION}", 30)
    create_result = run_with_deadline(cluster, f"CREATE MATERIALIZED VIEW counts AS SELECT count(*) FROM events WHERE {CONDITION}", 30)
    exited_nodes = list_exited_nodes(cluster)
is_refused = lambda result: str(result).startswith(("ERROR 54000", "ERROR 54001"))
print("expected: query_result=[(100,)] create_result=CREATE MATERIALIZED VIEW (or 54000 or 54001) exited_nodes=[]")
print(f"actual:   query_result={query_result} create_result={create_result} exited_nodes={exited_nodes}")
sys.exit(bool(exited_nodes) or not (query_result == [(100,)] or is_refused(query_result))
         or not (create_result == "CREATE MATERIALIZED VIEW" or is_refused(create_result)))
