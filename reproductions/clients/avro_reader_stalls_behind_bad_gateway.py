"""Exits 1 if an Avro reader of two schemas never advances while one of two registry instances behind a round-robin proxy is down (HTTP 502).

With --control both records have the same schema id.
"""
import http.server, itertools, json, sys, threading
from harness import *
from clients_support import *

SCHEMA = {"type": "record", "name": "Reading", "fields": [{"name": "id", "type": "int"}]}
statuses, responses = itertools.cycle([502, 200]), []


class RoundRobinHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        status = next(statuses)
        responses.append((self.path.rsplit("/", 1)[1], status))
        body = json.dumps({"schema": json.dumps(SCHEMA)} if status == 200 else {}).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), RoundRobinHandler)
threading.Thread(target=server.serve_forever, daemon=True).start()
with exit_on_setup_failure(), KafkaBroker(17928) as broker, Cluster("registry_bad_gateway", 17920, workers=1) as cluster:
    broker.run_command("create", "readings", 1)
    broker.send_records("readings", [encode_avro(1, 7), encode_avro(1 if IS_CONTROL else 2, 8)])
    cluster.run_sql(f"CREATE TABLE readings (id int) WITH ({broker.format_options('readings', 'avro')}, "
                    f"schema_registry_url = 'http://127.0.0.1:{server.server_port}')")
    is_read = lambda: cluster.run_sql("TABLE readings ORDER BY id") == [(7,), (8,)]
    assert wait_until(lambda: is_read() or len(responses) >= 14, 90)
    has_bug = not wait_until(is_read, 2)
    print(f"{has_bug=} {responses=}", cluster.run_sql("TABLE readings"), cluster.run_sql("SELECT state, last_error FROM termflow.kafka_readers"))
sys.exit(has_bug)
