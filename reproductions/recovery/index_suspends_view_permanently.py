# Expected failure: HANG-12
"""Exits 1 if a view with an index on a computed column stays SUSPENDED after its failing row is corrected."""
from recovery_support import *

with Cluster("index_suspension", 17400, workers=3) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE trips (id int PRIMARY KEY, truck int, miles int, hours int)")
    connection.execute("INSERT INTO trips SELECT n, n, 100 * n, 2 FROM generate_series(1, 20000) n")
    connection.execute("CREATE MATERIALIZED VIEW speeds AS SELECT truck, sum(miles) / sum(hours) AS speed FROM trips GROUP BY truck")
    if not IS_CONTROL:
        connection.execute("CREATE INDEX ON speeds (speed)")
    # The first lookup builds the index in each task.
    require_condition(connection.execute("SELECT truck FROM speeds WHERE speed = 250").fetchall() == [(5,)], "the lookup returns truck 5")
    connection.execute("UPDATE trips SET hours = 0 WHERE id = 1")
    require_condition(wait_for_state(cluster, "speeds", "SUSPENDED"), "the zero divisor suspends the view")
    connection.execute("UPDATE trips SET hours = 4 WHERE id = 1")
    connection.execute("FLUSH")
    wait_for_state(cluster, "speeds", "RUNNING", 45)
    status = get_view_status(cluster, "speeds")
    rows = cluster.try_sql("SELECT speed FROM speeds WHERE truck = 1")
print(f"expected: ('RUNNING', 1, None), speed [(25,)]\nactual:   {status}, speed {rows}")
sys.exit(status[0] != "RUNNING" or rows != [(25,)])
