# Expected failure: PROMISE-27
"""Exits 1 if a view on windowed views that start at different rows is unreadable after the upgrade although those rows have expired.

Also if it is readable while they have not, or if a total loses removed rows. Needs TERMFLOW_SECOND_RELEASE.
"""
from operator_support import *

RECENT = "SELECT depot, {} AS amount FROM orders WHERE ordered_at > now() - INTERVAL '{}' GROUP BY depot"
RATIO = "SELECT depot, a.amount / b.amount AS mean FROM {} a JOIN hourly_counts b USING (depot)"


def has_bug():
    cluster = UpgradableCluster("windowed_ranges", 21540, workers=1)
    cluster.checkout = check_setup(os.environ.get("TERMFLOW_SECOND_RELEASE"), "set TERMFLOW_SECOND_RELEASE to a checkout of commit 6d0b823e")
    with cluster:
        for statement in ["CREATE TABLE orders (depot int, price float8, ordered_at timestamptz) WITH (partitions = 1)",
                          "INSERT INTO orders VALUES (1, 1000, now() - INTERVAL '2 hours'), (2, 1000, now() - INTERVAL '2 hours')",
                          "CREATE MATERIALIZED VIEW hourly_sums AS " + RECENT.format("sum(price)", "1 hour"),
                          "CREATE MATERIALIZED VIEW daily_sums AS " + RECENT.format("sum(price)", "1 day"),
                          "CREATE MATERIALIZED VIEW totals AS SELECT depot, sum(price) AS amount FROM orders WHERE depot = 2 GROUP BY depot",
                          "ALTER TABLE orders SET (retention = '1 second')"]:
            cluster.run_sql(statement)
        check_setup(wait_until(lambda: cluster.run_sql("TABLE orders") == [], 60), "retention removed no row")
        for statement in ["ALTER TABLE orders SET (retention = '2 hours')",
                          "CREATE MATERIALIZED VIEW hourly_counts AS " + RECENT.format("count(*)", "1 hour"),
                          "CREATE MATERIALIZED VIEW means AS " + RATIO.format("hourly_sums"),
                          "CREATE MATERIALIZED VIEW dependent AS SELECT max(mean) FROM means",
                          "CREATE MATERIALIZED VIEW diamond AS SELECT mean, amount FROM means JOIN hourly_counts USING (depot)",
                          "CREATE MATERIALIZED VIEW unexpired AS " + RATIO.format("daily_sums"),
                          "CREATE MATERIALIZED VIEW unwindowed AS " + RATIO.format("totals"),
                          "INSERT INTO orders VALUES (1, 10, now())", "FLUSH"]:
            cluster.run_sql(statement)
        cluster.upgrade()
        checks = [("[(10.0,)]", cluster.try_sql("TABLE dependent")), ("[(1, 10.0)]", cluster.try_sql("TABLE means"))]
        for statement in ["ALTER TABLE orders RENAME TO sales", "INSERT INTO sales VALUES (1, 20, now())", "FLUSH"]:
            cluster.run_sql(statement)
        checks += [
            ("[(1, 15.0)]", cluster.try_sql("TABLE means")),
            ("[(15.0,)]", cluster.try_sql("TABLE dependent")),
            ("[(15.0, 2)]", cluster.try_sql("TABLE diamond")),
            ("ERROR 55000", cluster.try_sql("TABLE unexpired")),
            ("ERROR 55000", cluster.try_sql("TABLE unwindowed")),
            ("[(1, 1030.0), (2, 1000.0)]", cluster.try_sql("TABLE daily_sums ORDER BY 1")),
            ("ERROR 2BP01", cluster.try_sql("DROP MATERIALIZED VIEW hourly_sums")),
            ("DROP", cluster.try_sql("DROP MATERIALIZED VIEW hourly_sums CASCADE")),
            ("ERROR 42P01", cluster.try_sql("TABLE dependent")),
        ]
    for expected, actual in checks:
        print(f"expected={expected} actual={actual}")
    return not all(str(actual).startswith(expected) for expected, actual in checks)


run_main(has_bug)
