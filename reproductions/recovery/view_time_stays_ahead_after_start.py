"""Exits 1 if a view's now() stays ahead after all hosts started with clocks that were ahead and then corrected. Needs libfaketime."""
from recovery_support import *


def restart_cluster(offset_seconds):
    cluster.run_command("stop")
    clock.set_offset(offset_seconds)
    require_condition(cluster.start_all().returncode == 0, "the cluster restarts")
    require_condition(wait_until(lambda: cluster.run_sql("FLUSH"), 60), "the view commits an epoch")


def get_lead_seconds():
    return cluster.run_sql("SELECT epoch_time FROM termflow.get_epoch('recent')")[0][0].timestamp() - time.time()


clock = SteppedClock("start_ahead")
cluster = Cluster("start_ahead", 17680, workers=1)
cluster.environment.update(clock.environment)
with cluster:
    cluster.run_sql("CREATE TABLE events (happened_at timestamptz)")
    cluster.run_sql("CREATE MATERIALIZED VIEW recent AS SELECT count(*) FROM events WHERE happened_at > now() - INTERVAL '1 hour'")
    restart_cluster(0 if IS_CONTROL else 86400)
    # The cluster accepts a large step only from clocks that have been steady for 5 s.
    wait_until(lambda: get_lead_seconds() > 5, 25)
    restart_cluster(0)
    cluster.run_sql("INSERT INTO events VALUES (now())")
    cluster.run_sql("FLUSH")
    require_condition(cluster.run_sql("SELECT count(*) FROM events WHERE happened_at > now() - INTERVAL '1 hour'") == [(1,)], "the table has the new row")
    wait_until(lambda: cluster.run_sql("TABLE recent") == [(1,)], 10)
    lead_seconds = get_lead_seconds()
    view_count = cluster.run_sql("TABLE recent")[0][0]
print("expected: the epoch's time is 0 s ahead, the view counts 1")
print(f"actual:   the epoch's time is {lead_seconds:.0f} s ahead, the view counts {view_count}")
sys.exit(lead_seconds > 5 or view_count != 1)
