"""Exits 1 if a drain neither finishes nor fails while a view cannot be rebuilt because its input view is suspended."""
from recovery_support import *

with Cluster("drain_behind_suspended_input", 18900, workers=3) as cluster:
    cluster.run_sql("CREATE TABLE accounts (id integer PRIMARY KEY, balance integer)")
    cluster.run_sql("INSERT INTO accounts VALUES (1, 1)")
    cluster.run_sql("CREATE MATERIALIZED VIEW ratios AS SELECT id, 100 / balance AS ratio FROM accounts")
    cluster.run_sql("CREATE MATERIALIZED VIEW total AS SELECT sum(ratio) FROM ratios")
    cluster.run_sql("UPDATE accounts SET balance = 0")
    require_condition(wait_for_state(cluster, "ratios", "SUSPENDED"), "the input is suspended")
    if not IS_CONTROL:
        replace_worker_disks(cluster)
    worker = require_condition(wait_until(lambda: list_task_nodes(cluster, "total"), 30), "the view has tasks")[0]
    result = cluster.try_sql(f"CALL termflow.drain('{worker}')", 20)
    print(f"expected: the drain finishes, or fails with 55000; actual: {result}, with the view {get_view_status(cluster, 'total')}")
    cluster.run_sql("UPDATE accounts SET balance = 4")
    has_resumed = wait_until(lambda: cluster.run_sql("SELECT * FROM total", 2) == [(25,)], 20)
    second_result = cluster.try_sql(f"CALL termflow.drain('{worker}')", 20)
    print(f"after the correction, the view has resumed: {has_resumed}; the drain: {second_result}")
sys.exit(not (result.startswith(("CALL", "ERROR 55000")) and has_resumed and second_result == "CALL"))
