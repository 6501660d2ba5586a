"""Exits 1 if one correct view of release 6d0b823e makes every backup of the upgraded cluster fail.

The stored plan scans a primary key column that the current plan does not. The control has no primary key and names
every column. Needs TERMFLOW_SECOND_RELEASE.
"""
from operator_support import *

KEY_COLUMN = "" if IS_CONTROL else ", id int PRIMARY KEY DEFAULT 1"


def has_bug():
    cluster = UpgradableCluster("backup_after_upgrade", 21500, workers=1)
    cluster.checkout = check_setup(os.environ.get("TERMFLOW_SECOND_RELEASE"), "set TERMFLOW_SECOND_RELEASE to a checkout of commit 6d0b823e")
    with cluster, create_backup_path() as old_path, create_backup_path() as new_path:
        cluster.run_sql(f"CREATE TABLE trucks (name text, miles int{KEY_COLUMN})")
        cluster.run_sql("INSERT INTO trucks (name, miles) VALUES ('a', 10)")
        cluster.run_sql("CREATE MATERIALIZED VIEW ranked AS SELECT name, rank() OVER (ORDER BY miles), sum(miles) OVER () FROM trucks")
        require_command(cluster, "backup", old_path, checkout=cluster.checkout)
        cluster.upgrade()
        status, output = run_on_frontend(cluster, "backup", new_path)
        print(f"backup exited with {status}: {output}")
        return status != 0 or "omits" in output


run_main(has_bug)
