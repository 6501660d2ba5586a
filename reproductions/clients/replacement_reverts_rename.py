# Expected failure: WRONG-8
"""Exits 1 if CREATE OR REPLACE undoes a RENAME COLUMN or CREATE INDEX that was acknowledged on a dependent view while it ran."""
import sys, threading
from harness import *
from clients_support import *

CHANGES = ["ALTER MATERIALIZED VIEW report RENAME amount TO gross", "ALTER MATERIALIZED VIEW report RENAME net TO amount",
           "CREATE INDEX report_amount ON report (amount)"]

with exit_on_setup_failure(), Cluster("replacement_rename", 17650, workers=2) as cluster:
    for statement in ["CREATE TABLE sales (gross int, net int)", "INSERT INTO sales VALUES (120, 100)",
                      "CREATE MATERIALIZED VIEW totals AS SELECT sum(gross) AS gross, sum(net) AS net FROM sales",
                      "CREATE MATERIALIZED VIEW report AS SELECT gross AS amount, net FROM totals"]:
        cluster.run_sql(statement)
    # The new definition gives the same rows, and needs several seconds to catch up.
    cluster.run_sql("CREATE TABLE history (id int)")
    cluster.run_sql("INSERT INTO history SELECT generate_series(1, 1000000)")
    outcome = []
    replacement = threading.Thread(target=lambda: outcome.append(cluster.try_sql(
        "CREATE OR REPLACE MATERIALIZED VIEW totals AS SELECT sum(gross) AS gross, sum(net) AS net FROM sales "
        "WHERE NOT EXISTS (SELECT 1 FROM history WHERE md5(repeat(id::text, 200)) = '')", 150)))
    replacement.start()
    assert wait_until(lambda: cluster.run_sql("SELECT 1 FROM termflow.views WHERE view_name = 'report (replacement)'"), 30, 0.02)
    if IS_CONTROL:
        replacement.join()
    results = [cluster.try_sql(change) for change in CHANGES]
    assert IS_CONTROL or replacement.is_alive() or any(result.startswith("ERROR") for result in results), "the replacement ended too early"
    queries = ["SELECT amount FROM report", "SELECT indexname FROM pg_indexes WHERE tablename = 'report'"]
    expected = [cluster.try_sql(query) for query in queries]
    replacement.join()
    actual = [cluster.try_sql(query) for query in queries]
print(f"changes: {results}; replacement: {outcome}\nexpected={expected} actual={actual}")
sys.exit(expected != actual)
