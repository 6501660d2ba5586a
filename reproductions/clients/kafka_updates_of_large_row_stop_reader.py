"""Exits 1 if a backlog of small Debezium updates of one 900 kB row stops the Kafka reader permanently."""
import json, sys
from harness import *
from clients_support import *

UPDATE_COUNT = 600
DOCUMENT_LENGTH = 9_000 if IS_CONTROL else 900_000


def format_event(operation, document, version):
    return json.dumps({"op": operation, "before": None, "after": {"id": 1, "document": document, "version": version}})


with exit_on_setup_failure(), KafkaBroker(17638) as broker, Cluster("kafka_large_row", 17630, workers=1) as cluster:
    broker.run_command("create", "documents", 1)
    broker.send_records("documents", [format_event("c", "x" * DOCUMENT_LENGTH, 0)])
    cluster.run_sql("CREATE TABLE documents (id int PRIMARY KEY, document text, version int) "
                    f"WITH ({broker.format_options('documents')}, envelope = 'debezium')")
    wait_for_offset(cluster, "documents", 1)
    # The updates accumulate while the frontend restarts.
    frontend_id = cluster.list_nodes("frontend")[0]
    cluster.kill_nodes(frontend_id)
    broker.send_records("documents", [format_event("u", "__debezium_unavailable_value", version + 1) for version in range(UPDATE_COUNT)])
    cluster.start_node(frontend_id)
    if not wait_until(lambda: cluster.run_sql("SELECT 1"), 60):
        raise RuntimeError(f"{frontend_id} did not restart")
    is_caught_up = wait_until(lambda: cluster.run_sql("SELECT version FROM documents") == [(UPDATE_COUNT,)], 25)
    print(f"expected version {UPDATE_COUNT}; actual={cluster.run_sql('SELECT version FROM documents')} "
          f"readers={cluster.run_sql('SELECT state, last_error FROM termflow.kafka_readers')}")
sys.exit(not is_caught_up)
