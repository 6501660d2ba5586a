# Expected failure: PROMISE-8
"""Exits 1 if EXPLAIN does not mark the unbounded state of a join whose input is an ever-growing materialized view."""
import sys
from harness import *

ROWS_PER_STEP = 100_000
STEP_COUNT = 3

input_name = "events" if "--control" in sys.argv else "valid_events"
query = f"SELECT count(*) FROM {input_name} request JOIN {input_name} reply ON reply.id = request.reply_id"
try:
    with Cluster("explain_unbounded", 17910, workers=1) as cluster:
        cluster.run_sql("CREATE TABLE events (id bigint, reply_id bigint)")
        cluster.run_sql("CREATE MATERIALIZED VIEW valid_events AS SELECT * FROM events WHERE id > 0")
        cluster.run_sql(f"CREATE MATERIALIZED VIEW pair_count AS {query}")
        plan = "\n".join(row[0] for row in cluster.run_sql("EXPLAIN MATERIALIZED VIEW pair_count"))
        state_sizes = []
        for step in range(STEP_COUNT):
            first_id = step * ROWS_PER_STEP + 1
            cluster.run_sql(f"INSERT INTO events SELECT id, id + 1 FROM generate_series({first_id}, {first_id + ROWS_PER_STEP - 1}) id")
            cluster.run_sql("FLUSH")
            time.sleep(2)
            state_sizes.append(cluster.run_sql("SELECT state_bytes FROM termflow.views WHERE view_name = 'pair_count'")[0][0])
except (RuntimeError, psycopg.Error) as error:
    print(f"setup failed: {error}")
    sys.exit(2)

is_growing = state_sizes[-1] > 1.5 * state_sizes[0]
is_marked = "unbounded" in plan.lower()
print(plan)
print(f"state_bytes after each {ROWS_PER_STEP} rows: {state_sizes}")
print(f"expected is_marked={is_growing} actual is_marked={is_marked}")
sys.exit(int(is_growing and not is_marked))
