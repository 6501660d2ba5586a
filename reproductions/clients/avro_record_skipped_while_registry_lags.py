"""Exits 1 if an Avro record is skipped because the schema registry briefly answers 40403, as a lagging replica does.

With --control the registry has the schema at the first request.
"""
import http.server, json, sys, threading
from harness import *
from clients_support import *

SCHEMA = json.dumps({"type": "record", "name": "Reading", "fields": [{"name": "id", "type": "int"}]})
failures = [(404, {"error_code": 40403})] * (0 if IS_CONTROL else 5)


class RegistryHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        status, body = failures.pop() if failures else (200, {"schema": SCHEMA})
        self.send_response(status)
        self.end_headers()
        self.wfile.write(json.dumps(body).encode())


with exit_on_setup_failure(), KafkaBroker(17668) as broker, Cluster("avro_registry_lags", 17660, workers=1) as cluster:
    registry = http.server.HTTPServer(("127.0.0.1", 0), RegistryHandler)
    threading.Thread(target=registry.serve_forever, daemon=True).start()
    broker.run_command("create", "readings", 1)
    broker.send_records("readings", [bytes([0, 0, 0, 0, 7, 2 * row_id]) for row_id in range(8)])
    cluster.run_sql(f"CREATE TABLE readings (id int) WITH ({broker.format_options('readings', 'avro')}, "
                    f"schema_registry_url = 'http://127.0.0.1:{registry.server_port}')")
    wait_for_offset(cluster, "readings", 8)
    actual = [row_id for row_id, in cluster.run_sql("SELECT id FROM readings ORDER BY 1")]
    print(f"expected 0 to 7, actual={actual}")
sys.exit(actual != list(range(8)))
