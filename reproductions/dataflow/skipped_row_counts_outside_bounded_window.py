"""Exits 1 if, with on_error = 'skip', a row that fails in a call with a time window counts in another call."""
import sys
from harness import *

QUERY = "SELECT count(*), sum(100 / hours) FILTER (WHERE ended_at > now() - INTERVAL '1 hour' {}) FROM trips {}"
QUERIES = {"bounded": QUERY.format("AND ended_at <= now()", ""), "joined": QUERY.format("", "JOIN trucks ON id = truck")}

with Cluster("skipped_bounded", 18450, workers=1) as cluster:
    cluster.run_sql("CREATE TABLE trips (truck int, hours int, ended_at timestamptz)")
    cluster.run_sql("CREATE TABLE trucks (id int PRIMARY KEY)")
    for name, query in QUERIES.items():
        cluster.run_sql(f"CREATE MATERIALIZED VIEW {name} WITH (on_error = 'skip') AS {query}")
    cluster.run_sql("INSERT INTO trucks VALUES (1)")
    cluster.run_sql("INSERT INTO trips VALUES (1, 0, now() - INTERVAL '1 minute'), (1, 2, now() - INTERVAL '1 minute')")
    cluster.run_sql("FLUSH")
    wrong_rows = {name: rows for name in QUERIES if (rows := cluster.run_sql(f"TABLE {name}")) != [(1, 50)]}
    print("wrong rows:", wrong_rows)
sys.exit(int(bool(wrong_rows)))
