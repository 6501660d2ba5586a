"""Exits 1 if CREATE OR REPLACE without options resets on_error = 'skip', so that a later failing row suspends the view.

It keeps parallelism and state_limit. With --control, the view is not replaced.
"""
from log_support import *

with Cluster("replacement_resets_error_policy", 6790, workers=1) as cluster:
    cluster.run_sql("CREATE TABLE trips (distance integer, hours integer)")
    cluster.run_sql("CREATE MATERIALIZED VIEW speeds AS SELECT distance / hours AS speed FROM trips")
    cluster.run_sql("ALTER MATERIALIZED VIEW speeds SET (on_error = 'skip')")
    if not IS_CONTROL:
        cluster.run_sql("CREATE OR REPLACE MATERIALIZED VIEW speeds AS SELECT distance / hours AS speed, hours FROM trips")
    cluster.run_sql("INSERT INTO trips VALUES (10, 0), (10, 2)")
    cluster.run_sql("FLUSH")
    rows = cluster.run_sql("SELECT speed FROM speeds")
    print(rows, cluster.run_sql("SELECT state, last_error FROM termflow.views"))
sys.exit(int(rows != [(5,)]))
