"""Exits 1 if a schema registry that does not answer delays a JSON table, while the Avro readers hold large responses.

With --control the registry's port refuses connections, so its readers fail at once.
"""
import base64, json, os, socket, sys, time
from harness import *
from clients_support import *

AVRO_TABLE_COUNT, MAX_DELAY_SECONDS = 24, 8


def measure_delay_seconds(outage_seconds):
    with (exit_on_setup_failure(), socket.socket() as registry, KafkaBroker(17828) as broker,
          Cluster("kafka_blocked_readers", 17820, workers=1, heap_options={"FRONTEND": ""}, arguments=["--memory", "frontend=256MB"]) as cluster):
        registry.bind(("127.0.0.1", 17840))
        if not IS_CONTROL:
            registry.listen(1000)
        broker.run_command("create", "readings", 2)
        broker.run_command("create", "events", 1)
        cluster.run_sql(f"CREATE TABLE events (id int) WITH ({broker.format_options('events')})")
        for index in range(AVRO_TABLE_COUNT):
            cluster.run_sql(f"CREATE TABLE readings_{index} (id int) WITH ({broker.format_options('readings', 'avro')}, schema_registry_url = 'http://127.0.0.1:17840')")
        assert wait_until(lambda: cluster.run_sql("SELECT count(end_offset) FROM termflow.kafka_partitions") == [(2 * AVRO_TABLE_COUNT + 1,)], 60)
        for partition in range(2):
            broker.send_records("readings", [encode_avro(1, 7, base64.b64encode(os.urandom(700_000)).decode())], partition)
        time.sleep(outage_seconds)
        note = base64.b64encode(os.urandom(700_000)).decode()
        broker.send_records("events", [json.dumps({"id": index, "note": note}) for index in range(5)])
        start_time = time.time()
        is_read = bool(wait_until(lambda: cluster.run_sql("SELECT count(*) FROM events") == [(5,)], 90))
        delay_seconds = time.time() - start_time
        print(f"{is_read=} {delay_seconds=:.1f}")
    return delay_seconds


if __name__ == "__main__":
    # The first requests time out within outage_seconds, and the readers restart with a backlog.
    sys.exit(measure_delay_seconds(outage_seconds=14) > MAX_DELAY_SECONDS)
