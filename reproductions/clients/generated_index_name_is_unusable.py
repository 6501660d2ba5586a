# Expected failure: PROMISE-693
"""Exits 1 if an index without an explicit name cannot be dropped, or prevents a second one on the same columns.

PostgreSQL truncates a generated name to 63 bytes, and appends a number if it is in use. --control names the indexes.
"""

import sys

from clients_support import exit_on_setup_failure
from harness import Cluster

VIEW_NAME = "customs_declarations_by_region"
is_control = "--control" in sys.argv

with exit_on_setup_failure(), Cluster("generated_index_name", 23150, workers=2) as cluster:

    def create_index(control_name, columns):
        return cluster.try_sql(f"CREATE INDEX {control_name if is_control else ''} ON {VIEW_NAME} ({columns})")

    def list_index_names():
        return [row[0] for row in cluster.run_sql(f"SELECT indexname FROM pg_indexes WHERE tablename = '{VIEW_NAME}'")]

    cluster.run_sql("CREATE TABLE declarations (id integer PRIMARY KEY, destination_country text, customs_office text)")
    cluster.run_sql(f"CREATE MATERIALIZED VIEW {VIEW_NAME} AS SELECT * FROM declarations")
    statuses = [
        create_index("first_index", "destination_country, customs_office"),
        create_index("second_index", "customs_office, id"),
        create_index("third_index", "customs_office, id DESC"),
    ]
    statuses += [cluster.try_sql(f'DROP INDEX "{name}"') for name in list_index_names()]
    expected = (["CREATE INDEX"] * 3 + ["DROP INDEX"] * 3, [])
    actual = (statuses, list_index_names())
    print("expected:", expected)
    print("actual:  ", actual)
sys.exit(int(actual != expected))
