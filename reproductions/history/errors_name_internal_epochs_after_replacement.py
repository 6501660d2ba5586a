# Expected failure: PROMISE-8
"""Exits 1 if a subscription's error names other epoch numbers than clients see, after CREATE OR REPLACE."""
import sys
from harness import *

IS_CONTROL = "--control" in sys.argv
DEFINITION = "MATERIALIZED VIEW total AS SELECT count(*) FROM events"

try:
    cluster = Cluster("errors_name_internal_epochs_after_replacement", 6680, workers=2).__enter__()
except Exception as error:
    print("setup failed:", error)
    sys.exit(2)
try:
    cluster.run_sql("CREATE TABLE events (id integer)")
    cluster.run_sql("CREATE " + DEFINITION)
    time.sleep(3)
    if not IS_CONTROL:
        cluster.run_sql("CREATE OR REPLACE " + DEFINITION)
    with cluster.connect() as connection:
        message = connection.pgconn.exec_(b"COPY (SUBSCRIBE total FROM EPOCH 5000) TO STDOUT").error_message.decode().strip()
finally:
    cluster.__exit__()
print("expected: an error that names epoch 5000")
print("actual:", message)
sys.exit(0 if "5000" in message else 1)
