# Expected failure: PROMISE-37
"""Exits 1 if the runbook's replacement of a suspended view is refused, because a dependent has a second suspended input.

One row of an append-only table suspends two views, and a third view joins them. Each replacement fails with 55000 and
names the other view, so no order of the two statements works. --control omits the third view.
"""
from operator_support import *

AGGREGATES = {"total_speed": "sum", "top_speed": "max"}


def format_query(name, divisor):
    return f"SELECT truck_id, {AGGREGATES[name]}(km / {divisor}) AS {name} FROM trips GROUP BY truck_id"


def has_bug():
    with Cluster("two_suspended_inputs", 23120, workers=1) as cluster:
        cluster.run_sql("CREATE TABLE trips (truck_id int, km int, hours int)")
        cluster.run_sql("INSERT INTO trips VALUES (1, 100, 2)")
        for name in AGGREGATES:
            cluster.run_sql(f"CREATE MATERIALIZED VIEW {name} AS {format_query(name, 'hours')}")
        if not IS_CONTROL:
            cluster.run_sql("CREATE MATERIALIZED VIEW speeds AS SELECT * FROM total_speed JOIN top_speed USING (truck_id)")
        cluster.run_sql("INSERT INTO trips VALUES (1, 5, 0)")
        cluster.run_sql("FLUSH")
        for name in [*AGGREGATES] * 2:
            print(name, cluster.try_sql(f"CREATE OR REPLACE MATERIALIZED VIEW {name} AS {format_query(name, 'nullif(hours, 0)')}"))
        suspended = cluster.run_sql("SELECT view_name FROM termflow.views WHERE state = 'SUSPENDED'")
        print(f"suspended={suspended}")
        return bool(suspended)


run_main(has_bug)
