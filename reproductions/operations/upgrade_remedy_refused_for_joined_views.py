"""Exits 1 if the changelog's remedy for a defective plan with removed input is refused, so the view stays unreadable.

Two views of 6d0b823e read one table with a retention, and a third joins them; all start at offset 0. After the upgrade,
reads of the first fail with 55000. Its replacement WITH (allow_removed_rows = true) starts at a later offset than
the second view, so the copy of the third is refused. --control omits the third view.
"""
from operator_support import *

WINDOW = "sent_at > now() - INTERVAL '1 second'"
QUERIES = {"alerts": rf"SELECT truck_id, count(*) AS alert_count FROM messages WHERE {WINDOW} AND body ~ '\yalert\y' GROUP BY 1",
           "totals": f"SELECT truck_id, count(*) AS message_count FROM messages WHERE {WINDOW} GROUP BY 1"}


def has_bug():
    cluster = UpgradableCluster("upgrade_remedy_refused", 23140, workers=1)
    cluster.checkout = check_setup(os.environ.get("TERMFLOW_SECOND_RELEASE"), "set TERMFLOW_SECOND_RELEASE")
    with cluster:
        cluster.run_sql("CREATE TABLE messages (truck_id int, body text, sent_at timestamptz) WITH (retention = '3 seconds', partitions = 1)")
        for name, query in QUERIES.items():
            cluster.run_sql(f"CREATE MATERIALIZED VIEW {name} AS {query}")
        if not IS_CONTROL:
            cluster.run_sql("CREATE MATERIALIZED VIEW overview AS SELECT * FROM totals LEFT JOIN alerts USING (truck_id)")
        cluster.run_sql("INSERT INTO messages VALUES (1, 'alert', now())")
        check_setup(wait_until(lambda: cluster.run_sql("SELECT count(*) FROM messages") == [(0,)], 40), "retention removed no row")
        cluster.upgrade()
        for name, query in [*QUERIES.items()] * 2:
            print(name, cluster.try_sql(f"CREATE OR REPLACE MATERIALIZED VIEW {name} WITH (allow_removed_rows = true, rebuild = true) AS {query}"))
        rows = cluster.try_sql("TABLE alerts")
        print(f"alerts: {rows}")
        return rows != []


run_main(has_bug)
