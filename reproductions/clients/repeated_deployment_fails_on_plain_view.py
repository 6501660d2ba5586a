# Expected failure: PROMISE-695
"""A deployment cannot repeat its definitions if a materialized view reads a plain view (SCHEMA-6).

docs/schema-changes.md says that a deployment can repeat all of its definitions. The identical CREATE OR
REPLACE VIEW fails with 0A000, and PostgreSQL accepts it. With --control, the materialized view reads the table.
"""

import sys

from clients_support import IS_CONTROL, exit_on_setup_failure
from harness import Cluster

DEPLOYMENT = f"""
CREATE TABLE IF NOT EXISTS pings (truck_id int, meters int);
CREATE OR REPLACE VIEW valid_pings AS SELECT truck_id, meters FROM pings WHERE meters > 0;
CREATE OR REPLACE MATERIALIZED VIEW odometer AS
  SELECT truck_id, sum(meters) FROM {"pings" if IS_CONTROL else "valid_pings"} GROUP BY truck_id"""

with exit_on_setup_failure(), Cluster("repeated_deployment", 25130, workers=1) as cluster:
    cluster.run_sql(DEPLOYMENT)
    actual = cluster.try_sql(DEPLOYMENT)
print(f"expected: the repetition succeeds\nactual: {actual}")
sys.exit(actual.startswith("ERROR"))
