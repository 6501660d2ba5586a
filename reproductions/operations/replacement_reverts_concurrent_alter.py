# Expected failure: WRONG-8
"""Exits 1 if the switch of CREATE OR REPLACE MATERIALIZED VIEW reverts acknowledged changes of a dependent view."""
from operator_support import *

CHANGES = ["ALTER MATERIALIZED VIEW routes RENAME COLUMN origin TO swapped",
           "ALTER MATERIALIZED VIEW routes RENAME COLUMN destination TO origin",
           "ALTER MATERIALIZED VIEW routes RENAME COLUMN swapped TO destination",
           "CREATE INDEX routes_index ON routes (origin)"]
QUERIES = ["SELECT origin FROM routes", "SELECT indexname FROM pg_indexes WHERE tablename = 'routes'"]


def has_bug():
    with Cluster("reverted_alter", 23500, workers=2) as cluster:
        for statement in ["CREATE TABLE shipments (id int, origin text, destination text)",
                          "INSERT INTO shipments VALUES (1, 'Oslo', 'Riga')",
                          "CREATE TABLE gates (id int)",
                          "CREATE MATERIALIZED VIEW open_gates WITH (parallelism = 2) AS SELECT count(*) FROM gates",
                          "CREATE MATERIALIZED VIEW active AS SELECT * FROM shipments",
                          "CREATE MATERIALIZED VIEW routes AS SELECT id, origin, destination FROM active"]:
            cluster.run_sql(statement)
        # A stalled input stands in for a replacement that needs minutes to catch up.
        cluster.run_sql("CALL termflow.hold_channels('open_gates', 1000)")
        cluster.run_sql("INSERT INTO gates VALUES (1)")
        results = []
        replacement = threading.Thread(target=lambda: results.append(cluster.try_sql(
            "CREATE OR REPLACE MATERIALIZED VIEW active AS SELECT shipments.* FROM shipments, open_gates", 60)))
        if not IS_CONTROL:
            replacement.start()
            check_setup(wait_until(lambda: cluster.run_sql("SELECT 1 FROM termflow.views WHERE view_name = 'routes (replacement)'"), 10, 0.02),
                        "the replacement has not started")
        print([cluster.try_sql(statement, 3) for statement in CHANGES])
        expected = [cluster.run_sql(query) for query in QUERIES]
        if IS_CONTROL:
            replacement.start()
        cluster.run_sql("CALL termflow.release_channels('open_gates')")
        replacement.join()
        actual = [cluster.try_sql(query) for query in QUERIES]
        print(f"replacement: {results[0]}\nexpected={expected} actual={actual}")
        return actual != expected


run_main(has_bug)
