"""Exits 1 if an Avro reader of two schemas never advances while one of two schema registry instances behind a round-robin proxy is frozen.

With --control both instances respond.
"""
import http.server, itertools, json, sys, threading, time
from harness import *
from clients_support import *

SCHEMA = {"type": "record", "name": "Reading", "fields": [{"name": "id", "type": "int"}]}
instance_indexes, outcomes = itertools.cycle([0, 1]), []


class RoundRobinHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        is_frozen = next(instance_indexes) == 0 and not IS_CONTROL
        outcomes.append("timeout" if is_frozen else 200)
        if is_frozen:
            time.sleep(15)
            return
        body = json.dumps({"schema": json.dumps(SCHEMA)}).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), RoundRobinHandler)
threading.Thread(target=server.serve_forever, daemon=True).start()
with exit_on_setup_failure(), KafkaBroker(17928) as broker, Cluster("registry_round_robin", 17920, workers=1) as cluster:
    broker.run_command("create", "readings", 1)
    broker.send_records("readings", [encode_avro(1, 7), encode_avro(2, 8)])
    cluster.run_sql(f"CREATE TABLE readings (id int) WITH ({broker.format_options('readings', 'avro')}, "
                    f"schema_registry_url = 'http://127.0.0.1:{server.server_port}')")
    is_read = lambda: cluster.run_sql("TABLE readings ORDER BY id") == [(7,), (8,)]
    assert wait_until(lambda: is_read() or outcomes.count(200) >= 5, 150)
    has_bug = not wait_until(is_read, 5)
    print(f"{has_bug=} {outcomes=}", cluster.run_sql("SELECT state, last_error FROM termflow.kafka_readers"))
sys.exit(has_bug)
