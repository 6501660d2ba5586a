"""Exits 1 if a backup omits correct views that an earlier release planned, or if such a view prevents the replacement of its input.

The earlier planner scans every column to break ties. The control starts on the current code.
Needs TERMFLOW_SECOND_RELEASE.
"""
from operator_support import *

VIEWS = {
    "ranked": "SELECT id, rank() OVER (ORDER BY miles), sum(miles) OVER () FROM trips",
    "ranked_count": "SELECT count(*) FROM ranked",
    "long_trips": "SELECT * FROM trips WHERE miles > 5",
    "ranked_long_trips": "SELECT id, rank() OVER (ORDER BY miles), sum(miles) OVER () FROM long_trips",
}


def read_views(cluster):
    return {name: cluster.try_sql(f"SELECT * FROM {name} ORDER BY 1") for name in VIEWS}


def has_bug():
    cluster = UpgradableCluster("omitted_window_view", 21490, workers=1)
    second_release = check_setup(os.environ.get("TERMFLOW_SECOND_RELEASE"), "set TERMFLOW_SECOND_RELEASE to a checkout of commit 6d0b823e")
    cluster.checkout = "." if IS_CONTROL else second_release
    with create_backup_path() as backup_path:
        with cluster:
            cluster.run_sql("CREATE TABLE trips (id int, truck int, miles int, note text)")
            cluster.run_sql("INSERT INTO trips VALUES (1, 1, 10, 'a'), (2, 1, 30, 'b'), (3, 2, 20, 'c')")
            for name, query in VIEWS.items():
                cluster.run_sql(f"CREATE MATERIALIZED VIEW {name} AS {query}")
            expected = read_views(cluster)
            cluster.upgrade()
            check_setup(wait_until(lambda: read_views(cluster) == expected, 30), "the views differ after the upgrade")
            replacement = cluster.try_sql(f"CREATE OR REPLACE MATERIALIZED VIEW long_trips WITH (rebuild = true) AS {VIEWS['long_trips']}")
            print(f"replacement: {replacement}")
            print(require_command(cluster, "backup", backup_path))
        with Cluster("omitted_window_view_target", 21490, workers=1) as target:
            require_command(target, "restore", backup_path)
            wrong_views = {name: rows for name, rows in read_views(target).items() if rows != expected[name]}
    print(f"wrong after the restore: {wrong_views}")
    return bool(wrong_views) or replacement.startswith("ERROR")


run_main(has_bug)
