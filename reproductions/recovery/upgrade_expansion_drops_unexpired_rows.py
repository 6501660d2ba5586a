"""Exits 1 if the upgrade rebuilds a view without removed rows that are still in its window, and then serves wrong rows.

The view or its input has a threshold, so those rows do not affect its result at the time of the upgrade, only after the next insert.
A refusal with 55000 passes. With --control retention removes no row. Needs TERMFLOW_SECOND_RELEASE.
"""
from operator_support import *

RECENT = "SELECT depot, {} AS amount FROM orders WHERE ordered_at > now() - INTERVAL '{}' GROUP BY depot"
ALERTS = "SELECT depot, a.amount, b.amount AS order_count FROM monthly_sums a JOIN hourly_counts b USING (depot) WHERE a.amount > 1500"


def has_bug():
    cluster = UpgradableCluster("unexpired_rows", 21560, workers=1)
    cluster.checkout = check_setup(os.environ.get("TERMFLOW_SECOND_RELEASE"), "set TERMFLOW_SECOND_RELEASE to a checkout of commit 6d0b823e")
    with cluster:
        for statement in ["CREATE TABLE orders (depot int, price int, ordered_at timestamptz) WITH (partitions = 1)",
                          "INSERT INTO orders VALUES (1, 1000, now() - INTERVAL '2 days')",
                          "CREATE MATERIALIZED VIEW monthly_sums AS " + RECENT.format("sum(price)", "30 days"),
                          "CREATE MATERIALIZED VIEW large_sums AS " + RECENT.format("sum(price)", "30 days") + " HAVING sum(price) > 1500"]:
            cluster.run_sql(statement)
        if not IS_CONTROL:
            cluster.run_sql("ALTER TABLE orders SET (retention = '1 second')")
            check_setup(wait_until(lambda: cluster.run_sql("TABLE orders") == [], 60), "retention removed no row")
        for statement in ["ALTER TABLE orders SET (retention = '1 day')",
                          "CREATE MATERIALIZED VIEW hourly_counts AS " + RECENT.format("count(*)", "1 hour"),
                          "CREATE MATERIALIZED VIEW alerts AS " + ALERTS,
                          "CREATE MATERIALIZED VIEW large_alerts AS " + ALERTS.replace("monthly_sums", "large_sums"),
                          "INSERT INTO orders VALUES (1, 10, now())", "FLUSH"]:
            cluster.run_sql(statement)
        cluster.upgrade()
        print("before the insert:", [cluster.try_sql(f"TABLE {name}") for name in ("alerts", "large_alerts")])
        for statement in ["INSERT INTO orders VALUES (1, 600, now())", "FLUSH"]:
            cluster.run_sql(statement)
        expected, actual = cluster.run_sql(ALERTS), [cluster.try_sql(f"TABLE {name}") for name in ("alerts", "large_alerts")]
        print(cluster.run_sql("SELECT view_name, state, last_error FROM termflow.views"))
    print(f"expected={expected} actual={actual}")
    return any(rows != expected and not str(rows).startswith("ERROR 55000") for rows in actual)


run_main(has_bug)
