"""Exits 1 if the first epoch of a view has a moved producer's write without its earlier one, which a follower lacks (WRONG-22).

With --control, the follower keeps its connections to the other log servers.
"""
import sys, tempfile
from concurrent.futures import ThreadPoolExecutor
from recovery_support import IS_CONTROL, require_condition, wait_until
from history_support import *

# From 2 to 3 partitions, "c" moves from partition 1 to 0, and "d" from 0 to 1.
PRODUCERS, ATTEMPT_COUNT = "cd", 4


def read_first_epoch(cluster, executor, attempt):
    """Returns (producer, row_count, last_sequence) of the first epoch that is readable."""
    table_name, view_name = f"events_{attempt}", f"progress_{attempt}"
    connection = cluster.connect()

    def write_rows(sequence):
        for producer in PRODUCERS:
            connection.execute(f"SET termflow.write_id = '{producer}:{sequence}'")
            connection.execute(f"INSERT INTO {table_name} VALUES ('{producer}', {sequence})")

    connection.execute(f"CREATE TABLE {table_name} (producer text, sequence int) WITH (partitions = 2)")
    write_rows(1)
    leader_id = cluster.find_leader("log")
    follower_id, other_id = [node_id for node_id in cluster.list_nodes("log") if node_id != leader_id]
    cluster.drop_packets(["worker-0"], [leader_id, other_id], verdict="reject with tcp reset", is_symmetric=False)
    cluster.drop_packets(["worker-1"], [follower_id], verdict="reject with tcp reset", is_symmetric=False)
    if not IS_CONTROL:
        cluster.drop_packets([follower_id], [leader_id, other_id])
    write_rows(2)
    connection.execute(f"ALTER TABLE {table_name} SET (partitions = 3)")
    write_rows(3)
    creation = executor.submit(connection.execute, f"CREATE MATERIALIZED VIEW {view_name} WITH (parallelism = 2) AS "
                               f"SELECT producer, count(*), max(sequence) FROM {table_name} GROUP BY producer")
    rows = wait_until(lambda: cluster.run_sql(f"SELECT * FROM {view_name}", 1), 2, 0.01)
    cluster.heal_network()
    creation.result()
    require_condition(cluster.wait_until_alive(30), "all nodes are ALIVE")
    return rows or cluster.retry_sql(f"SELECT * FROM {view_name}")


cluster = NodeCluster(tempfile.mkdtemp(prefix="lagging-follower-"), 6800, worker_count=2, coordinator_count=1, java_options="-XX:TieredStopAtLevel=1")
cluster.install_firewall()
with ThreadPoolExecutor() as executor, cluster:
    rows = [row for attempt in range(ATTEMPT_COUNT) for row in read_first_epoch(cluster, executor, attempt)]
shutil.rmtree(cluster.directory)
print(f"expected: row_count = last_sequence\nactual (producer, row_count, last_sequence): {rows}")
sys.exit(any(row_count != last_sequence for _, row_count, last_sequence in rows))
