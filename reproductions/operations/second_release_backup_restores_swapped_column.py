"""Exits 1 if a view that release 6d0b823e bound before a swap of column names, and then saved, is not restored as its stored text.

The file equals that of a cluster which created the view after the swap, so the text is all that a restore can follow.
Needs TERMFLOW_SECOND_RELEASE.
"""
from operator_support import *

SWAP = "ALTER TABLE prices RENAME gross TO total", "ALTER TABLE prices RENAME net TO gross"


def has_bug():
    with create_backup_path() as backup_path:
        source = UpgradableCluster("swapped_source", 21490, workers=1)
        source.checkout = check_setup(os.environ.get("TERMFLOW_SECOND_RELEASE"), "set TERMFLOW_SECOND_RELEASE to a checkout of commit 6d0b823e")
        with source, source.connect() as connection:
            source.run_sql("CREATE TABLE prices (gross int, net int)")
            source.run_sql("INSERT INTO prices VALUES (120, 100)")
            connection.execute("BEGIN")
            connection.execute("CREATE MATERIALIZED VIEW gross_prices AS SELECT gross FROM prices")
            if IS_CONTROL:
                connection.execute("COMMIT")
            for statement in SWAP:
                source.run_sql(statement)
            connection.commit()
            check_setup(source.run_sql("TABLE gross_prices") == [(120,)], "the view is wrong before the backup")
            require_command(source, "backup", backup_path, checkout=source.checkout)
        with Cluster("swapped_target", 21490, workers=1) as target:
            output = require_command(target, "restore", backup_path)
            rows = target.try_sql("TABLE gross_prices")
            expected = target.run_sql("SELECT gross FROM prices") if not IS_CONTROL else [(120,)]
            print(f"{output}\nexpected={expected}, actual={rows}")
            return rows != expected


run_main(has_bug)
