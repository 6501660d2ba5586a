"""Exits 1 if CREATE of a view on two views moves the correct input's time to that of an input which is ahead.

totals ran while the clocks were a day ahead, and retention prevents its replacement. It does not use now(), so it
stays readable. recent is created after the correction, and has a window of one hour. With --control the dependent
reads only recent. Needs libfaketime.
"""

import sys
import time
from pathlib import Path

from harness import Cluster, wait_until
from recovery_support import IS_CONTROL, SteppedClock, require_condition

ROW_COUNT = 100


def get_lead_seconds(view_name):
    return cluster.run_sql(f"SELECT epoch_time FROM termflow.get_epoch('{view_name}')")[0][0].timestamp() - time.time()


def wait_for_retention(table_name):
    require_condition(
        wait_until(lambda: cluster.run_sql(f"SELECT count(*) FROM {table_name}") == [(0,)], 60),
        f"retention empties {table_name}",
    )


clock = SteppedClock("dependent_ahead")
clock.set_offset(86400)
cluster = Cluster("dependent_ahead", 17700, workers=1)
cluster.environment.update(clock.environment)
with cluster:
    cluster.run_sql("CREATE TABLE trips (meters int) WITH (retention = '1 second')")
    cluster.run_sql("CREATE MATERIALIZED VIEW totals AS SELECT sum(meters) AS meters FROM trips")
    cluster.run_sql("INSERT INTO trips VALUES (1)")
    wait_for_retention("trips")
    cluster.run_command("stop")
    clock.set_offset(0)
    require_condition(cluster.start_all().returncode == 0, "the cluster restarts")
    require_condition(
        wait_until(lambda: "could not replace" in Path(cluster.directory, "logs/frontend-0.log").read_text(), 60),
        "the time is corrected",
    )

    cluster.run_sql("CREATE TABLE pings (sent_at timestamptz) WITH (retention = '1 second')")
    cluster.run_sql(
        "CREATE MATERIALIZED VIEW recent AS "
        "SELECT count(*) AS ping_count FROM pings WHERE sent_at > now() - INTERVAL '1 hour'"
    )
    cluster.run_sql(f"INSERT INTO pings SELECT now() FROM generate_series(1, {ROW_COUNT})")
    wait_for_retention("pings")
    require_condition(
        cluster.run_sql("TABLE recent") == [(ROW_COUNT,)] and abs(get_lead_seconds("recent")) < 10,
        "recent has its rows and the right time",
    )
    require_condition(
        cluster.run_sql("TABLE totals") == [(1,)] and get_lead_seconds("totals") > 80000,
        "totals is readable and a day ahead",
    )

    print(cluster.try_sql(f"CREATE MATERIALIZED VIEW board AS SELECT * FROM recent{'' if IS_CONTROL else ', totals'}"))
    cluster.run_sql("DROP MATERIALIZED VIEW IF EXISTS board")
    wait_until(lambda: cluster.run_sql("TABLE recent") == [(ROW_COUNT,)], 15)
    rows = cluster.try_sql("TABLE recent")
print(f"expected: recent counts {ROW_COUNT} rows\nactual:   {rows}")
sys.exit(rows != [(ROW_COUNT,)])
