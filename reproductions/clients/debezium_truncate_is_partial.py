# Expected failure: WRONG-15
"""Exits 1 if a view's epoch, or a query on the table, shows part of the deletion of one Debezium truncate event."""
import json, sys
from harness import *
from clients_support import *

ROW_COUNT = 300_000

with exit_on_setup_failure(), KafkaBroker(17488) as broker, Cluster("debezium_truncate", 17480, workers=1) as cluster:
    broker.run_command("create", "orders", 1)
    cluster.run_sql(f"CREATE TABLE orders (id int PRIMARY KEY, note text) WITH ({broker.format_options('orders')}, envelope = 'debezium')")
    cluster.run_sql("CREATE MATERIALIZED VIEW order_count AS SELECT count(*) AS row_count FROM orders")
    broker.send_records("orders", (json.dumps({"op": "r", "after": {"id": key, "note": f"{key:0200}"}}) for key in range(ROW_COUNT)))
    connection = cluster.connect()
    def get_view_count():
        return connection.execute("SELECT row_count FROM order_count").fetchone()[0]
    assert wait_until(lambda: get_view_count() == ROW_COUNT, 120)

    # The source table has ROW_COUNT rows, then none, then one.
    events = [] if IS_CONTROL else [{"op": "t"}]
    broker.send_records("orders", map(json.dumps, events + [{"op": "c", "after": {"id": -1, "note": ""}}]))
    final_count = ROW_COUNT + 1 if IS_CONTROL else 1
    observed_counts = set()
    def record_count():
        observed_counts.add(row_count := get_view_count())
        return row_count == final_count
    assert wait_until(record_count, 90, 0.01), f"the view did not reach {final_count} rows: {observed_counts}"
valid_counts = {ROW_COUNT, 0, final_count}
print(f"expected: counts within {sorted(valid_counts)}; actual: {sorted(observed_counts)}")
sys.exit(not observed_counts <= valid_counts)
