"""Exits 1 if, with on_error = 'skip', a failure in one part of an aggregate leaves a result for the other parts."""
import sys
from harness import *

# Each entry is a query and its expected rows.
CASES = {
    # The sum of truck 1 overflows below the join, so the depot's total must be omitted.
    "overflow": ("SELECT depot, sum(weight) FROM trips JOIN trucks ON id = truck GROUP BY depot", []),
    # The row without hours fails in a call that has its own window, so it must not be counted.
    "windowed": ("SELECT count(*), sum(100 / hours) FILTER (WHERE ended_at > now() - INTERVAL '1 hour') FROM trips", [(2, 150)]),
}

with Cluster("skipped_partial", 18440, workers=1) as cluster:
    cluster.run_sql("CREATE TABLE trips (truck int, hours int, weight float8, ended_at timestamptz)")
    cluster.run_sql("CREATE TABLE trucks (id int PRIMARY KEY, depot int)")
    for name, (query, _) in CASES.items():
        cluster.run_sql(f"CREATE MATERIALIZED VIEW {name} WITH (on_error = 'skip') AS {query}")
    cluster.run_sql("INSERT INTO trucks VALUES (1, 7), (2, 7)")
    cluster.run_sql("INSERT INTO trips VALUES (1, 0, 1e308, now()), (1, 1, 1e308, now()), (2, 2, 5, now())")
    cluster.run_sql("FLUSH")
    wrong_rows = {name: rows for name, (_, expected) in CASES.items() if (rows := cluster.run_sql(f"TABLE {name}")) != expected}
    print("wrong rows:", wrong_rows)
sys.exit(int(bool(wrong_rows)))
