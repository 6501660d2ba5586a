# Expected failure: LOSS-15
"""Exits 1 if a clock error of 25 s, shortly after the nodes start, moves a view's time or lets retention remove rows. Needs libfaketime."""
from recovery_support import *

STEP_SECONDS, ERROR_SECONDS = 86400, 25

clock = SteppedClock("young_step")
cluster = Cluster("young_clock_step", 17450, workers=3)
cluster.environment.update(clock.environment)
with cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE events (id int, happened_at timestamptz) WITH (retention = '1 hour')")
    connection.execute("CREATE MATERIALIZED VIEW recent AS SELECT count(*) FROM events WHERE happened_at > now() - INTERVAL '1 hour'")
    connection.execute("INSERT INTO events SELECT n, now() FROM generate_series(1, 100) n")
    connection.execute("FLUSH")
    require_condition(cluster.run_sql("SELECT * FROM recent") == [(100,)], "the view has 100 rows")
    clock.set_offset(0 if IS_CONTROL else STEP_SECONDS)
    time.sleep(ERROR_SECONDS)
    clock.set_offset(0)
    time.sleep(40)
    connection.execute("INSERT INTO events VALUES (101, now())")
    connection.execute("FLUSH")
    lead_seconds = cluster.run_sql("SELECT epoch_time FROM termflow.get_epoch('recent')")[0][0].timestamp() - time.time()
    view_count, table_count = cluster.run_sql("SELECT * FROM recent")[0][0], cluster.run_sql("SELECT count(*) FROM events")[0][0]
print("expected: the epoch's time is 0 s ahead, the view counts 101, the table has 101 rows")
print(f"actual:   the epoch's time is {lead_seconds:.0f} s ahead, the view counts {view_count}, the table has {table_count} rows")
sys.exit(lead_seconds > 5 or view_count != 101 or table_count != 101)
