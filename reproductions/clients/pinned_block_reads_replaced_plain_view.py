"""Exits 1 if a block's first use of a plain view on a pinned view has a definition that another frontend has replaced before."""
import sys
from harness import *
from clients_support import *

with exit_on_setup_failure(), Cluster("replaced_plain_view", 17640, workers=1, frontends=2) as cluster, cluster.connect() as reader:
    reader.execute("CREATE TABLE events (id int); INSERT INTO events VALUES (1)")
    reader.execute("CREATE MATERIALIZED VIEW copied AS TABLE events; CREATE VIEW scaled AS SELECT id FROM copied")
    reader.execute("BEGIN")
    if not IS_CONTROL:
        reader.execute("TABLE copied")
    with psycopg.connect("host=127.0.0.1 port=17641 user=termflow", autocommit=True) as other:
        other.execute("CREATE OR REPLACE VIEW scaled AS SELECT 100 * id AS id FROM copied")
    rows = reader.execute("TABLE scaled").fetchall()
print(f"expected=[(100,)] actual={rows}")
sys.exit(rows != [(100,)])
