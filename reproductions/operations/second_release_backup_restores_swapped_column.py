# Expected failure: LOSS-6
"""Exits 1 if a backup of release 6d0b823e restores a view from the other column, after a swap of names during its creation.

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
            print(f"{output}\nexpected=[(120,)] or a reported omission, actual={rows}")
            return rows != [(120,)] and not (isinstance(rows, str) and "view gross_prices" in output)


run_main(has_bug)
