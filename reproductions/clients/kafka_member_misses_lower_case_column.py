"""Exits 1 if a JSON member with a non-ASCII capital letter leaves the column of its lower-case name NULL."""
import json, sys
from harness import *
from clients_support import *

MEMBER_NAME = "Distance" if IS_CONTROL else "Überführung"

with exit_on_setup_failure(), KafkaBroker(17668) as broker, Cluster("kafka_member_case", 17660, workers=1) as cluster:
    broker.run_command("create", "trips", 1)
    broker.send_records("trips", [json.dumps({"id": 1, MEMBER_NAME: 5}, ensure_ascii=False)])
    cluster.run_sql(f"CREATE TABLE trips (id int, {MEMBER_NAME.lower()} int) WITH ({broker.format_options('trips')})")
    wait_for_offset(cluster, "trips", 1)
    rows = cluster.run_sql("SELECT * FROM trips")
    print(f"expected=[(1, 5)] actual={rows} errors={cluster.run_sql('SELECT message FROM termflow.kafka_errors')}")
sys.exit(rows != [(1, 5)])
