"""Exits 1 if a key change without headers, in a topic with one partition, loses its row when the frontend restarts between its events.

With --control the frontend is not killed.
"""
import sys
from harness import *
from clients_support import *
from key_change_support import *

with exit_on_setup_failure(), KafkaBroker(17988) as broker, Cluster("headerless_restart", 17980, workers=1) as cluster:
    broker.run_command("create", "items", 1)
    create_table(cluster, broker, "items")
    deletion, tombstone, creation = (record[:2] for record in create_key_change(1, 3, 30))
    broker.send_records("items", [*INITIAL_EVENTS, deletion, tombstone])
    wait_for_offset(cluster, "items", 4)
    if not IS_CONTROL:
        cluster.kill_nodes("frontend-0")
        cluster.start_node("frontend-0")
    broker.send_records("items", [creation])
    wait_for_offset(cluster, "items", 5)
    rows = select_prefixes(cluster, "items")
    print(f"{rows=}", cluster.run_sql("SELECT kind, message FROM termflow.kafka_errors"))
sys.exit(rows != [(2, "bbb"), (3, "aaa")])
