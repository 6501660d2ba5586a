"""Exits 1 if, in Avro, Debezium's placeholder for an unchanged large date[] overwrites the stored dates."""
import sys
from harness import *
from clients_support import *

# Debezium 3.7.1 sends the placeholder's character codes as the elements, for integer[] and date[] alike.
PLACEHOLDER = list(b"__debezium_unavailable_value")
DAYS = list(range(19000, 22000))
ELEMENT_SCHEMA = "int" if IS_CONTROL else {"type": "int", "connect.version": 1, "connect.name": "io.debezium.time.Date"}
ROW_SCHEMA = {"type": "record", "name": "Value", "fields": [
    {"name": "id", "type": "int"}, {"name": "days", "type": {"type": "array", "items": ELEMENT_SCHEMA}}, {"name": "version", "type": "int"}]}
EVENT_SCHEMA = {"type": "record", "name": "Envelope", "fields": [{"name": "after", "type": ROW_SCHEMA}, {"name": "op", "type": "string"}]}


def encode_event(operation, days, version):
    return encode_avro(1, 1, len(days), *days, 0, version, operation)


with exit_on_setup_failure(), KafkaBroker(17658) as broker, Cluster("debezium_avro_dates", 17650, workers=1) as cluster:
    registry = SchemaRegistry({1: EVENT_SCHEMA})
    broker.run_command("create", "calendars", 1)
    broker.send_records("calendars", [encode_event("c", DAYS, 1), encode_event("u", PLACEHOLDER, 2)])
    cluster.run_sql(f"CREATE TABLE calendars (id int PRIMARY KEY, days {'int' if IS_CONTROL else 'date'}[], version int) "
                    f"WITH ({broker.format_options('calendars', 'avro')}, schema_registry_url = '{registry.url}', envelope = 'debezium')")
    wait_for_offset(cluster, "calendars", 2)
    rows = cluster.run_sql("SELECT version, cardinality(days), days[1]::text FROM calendars")
    expected = [(2, len(DAYS), "19000" if IS_CONTROL else "2022-01-08")]
    print(f"expected={expected} actual={rows} errors={cluster.run_sql('SELECT message FROM termflow.kafka_errors')}")
sys.exit(rows != expected)
