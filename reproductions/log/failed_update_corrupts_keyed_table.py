# Expected failure: LOSS-2
"""Exits 1 if an UPDATE that fails with 54000 on a replicated log stays in the leader's index, so that later writes corrupt the table.
The UPDATE makes one row larger than a 256 MiB message. With --control, it fails with 22012 instead."""
from harness import *
from log_support import *

COLUMNS = [f"c{index}" for index in range(18)]
QUERY = "SELECT id, balance FROM accounts ORDER BY 1, 2"

with Cluster("failed_update", 17560, workers=1, log_servers=3, heap_options={"LOG": "-Xmx4g"}) as cluster:
    cluster.run_sql(f"CREATE TABLE accounts (id int PRIMARY KEY, balance int, {', '.join(column + ' text' for column in COLUMNS)})")
    cluster.run_sql("INSERT INTO accounts (id, balance) VALUES (1, 100), (2, 100)")
    cluster.run_sql("CREATE MATERIALIZED VIEW balances AS SELECT id, balance FROM accounts")
    length = "1 / (id - 1)" if IS_CONTROL else "CASE id WHEN 1 THEN 15000000 ELSE 0 END"
    assignments = ", ".join(f"{column} = repeat('x', {length})" for column in COLUMNS)
    failure = cluster.try_sql(f"UPDATE accounts SET balance = 0, {assignments}", 60)
    print("first UPDATE:", failure)
    require_result(failure.startswith("ERROR") and not failure.startswith("ERROR 40003"), "the first UPDATE did not fail")
    actual = {"returning": cluster.try_sql("UPDATE accounts SET balance = balance + 1 WHERE id = 2 RETURNING balance"),
              "table": cluster.try_sql(QUERY)}
    cluster.try_sql("FLUSH", 15)
    actual["view"] = cluster.try_sql(QUERY.replace("accounts", "balances"))
    print("view:", cluster.try_sql("SELECT state, last_error FROM termflow.views"))
    restart_node(cluster, get_leader(cluster))
    actual["table_after_failover"] = cluster.try_sql(QUERY)
expected = {"returning": [(101,)], "table": [(1, 100), (2, 101)], "view": [(1, 100), (2, 101)], "table_after_failover": [(1, 100), (2, 101)]}
print(f"expected: {expected}\nactual: {actual}")
sys.exit(actual != expected)
