# Expected failure: LOSS-15
"""Exits 1 if a wrong clock on the coordinator's host, one of 4, lets retention remove new rows after an outage. Needs libfaketime."""
from recovery_support import *

clock = SteppedClock("coordinator_clock")
with Cluster("coordinator_clock", 17460, workers=4) as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE events (id int) WITH (retention = '1 hour')")
    connection.execute("INSERT INTO events SELECT generate_series(1, 100)")
    first_host_nodes = [row[0] for row in connection.execute("SELECT node_id FROM termflow.nodes WHERE host_id = 'host-0'")]
    other_nodes = [node for node in cluster.list_nodes() if node not in first_host_nodes]
    require_condition("coordinator-0" in first_host_nodes and len(other_nodes) == 3, "host-0 has the coordinator, and 3 other hosts exist")
    cluster.kill_nodes(*cluster.list_nodes())

    # host-0 returns first, with its clock a day ahead. The other hosts follow with the right time.
    clock.set_offset(0 if IS_CONTROL else 86400)
    correct_environment = dict(cluster.environment)
    cluster.environment.update(clock.environment)
    for node in first_host_nodes:
        cluster.start_node(node)
    require_condition(wait_until(lambda: cluster.run_sql("SELECT count(*) FROM events", 5), 60), "host-0 returns")
    time.sleep(5)
    cluster.environment = correct_environment
    for node in other_nodes:
        cluster.start_node(node)
    time.sleep(10)
    row_count = wait_until(lambda: cluster.run_sql("SELECT count(*) FROM events"), 30)[0][0]
print(f"expected: 100 rows\nactual:   {row_count} rows")
sys.exit(row_count != 100)
