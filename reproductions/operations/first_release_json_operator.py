# Expected failure: LOSS-8
"""Exits 1 if a first-release view with `'{..}' ->> column` makes backups unrestorable. Needs TERMFLOW_FIRST_RELEASE."""
from operator_support import *

CAST = "::jsonb" if IS_CONTROL else ""
QUERY = "SELECT * FROM labels ORDER BY 1"


def has_bug():
    with create_backup_path() as old_backup_path, create_backup_path() as new_backup_path:
        with UpgradableCluster("json_operator_source", 21300, workers=1) as source:
            source.run_sql("CREATE TABLE shipments (id int, status text)")
            source.run_sql("INSERT INTO shipments VALUES (1, 'a'), (2, 'b')")
            source.run_sql(f"""CREATE MATERIALIZED VIEW labels AS SELECT id, '{{"a": "arrived", "b": "booked"}}'{CAST} ->> status AS label FROM shipments""")
            expected = source.run_sql(QUERY)
            require_command(source, "backup", old_backup_path, checkout=source.checkout)
            source.upgrade()
            print("after the upgrade:", source.try_sql(QUERY), source.try_sql("SELECT last_error FROM termflow.views"))
            require_command(source, "backup", new_backup_path)
        has_failed = False
        for release, backup_path in (("first", old_backup_path), ("current", new_backup_path)):
            with Cluster("json_operator_target", 21300, workers=1) as target:
                status, output = run_on_frontend(target, "restore", backup_path)
                actual = target.try_sql(QUERY)
                print(f"restore of the {release} release's backup exited with {status}: {output}\nexpected={expected} actual={actual}")
                has_failed |= actual != expected
        return has_failed


run_main(has_bug)
