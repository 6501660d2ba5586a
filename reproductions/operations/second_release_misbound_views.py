"""Exits 1 if views that release 6d0b823e bound during an ALTER TABLE prevent a restore, or are restored from other data.

Needs TERMFLOW_SECOND_RELEASE.
"""
from operator_support import *

# Each table has the query of its view, and the statements that precede the view's COMMIT.
CASES = {
    "added": ("TABLE added", ["ALTER TABLE added ADD note text"]),
    "renamed": ("SELECT gross FROM renamed", ["ALTER TABLE renamed RENAME gross TO total"]),
    "moved": ("SELECT gross FROM moved", ["ALTER TABLE moved RENAME TO archive"]),
    "swapped": ("SELECT gross FROM swapped", ["ALTER TABLE swapped RENAME gross TO total", "ALTER TABLE swapped RENAME net TO gross"]),
    "intact": ("SELECT gross FROM intact", []),
}
# An old backup has only the text of this view, which is a valid query of another column.
UNDETECTABLE_IN_OLD_BACKUP = {"swapped_view", "swapped_dependent"}
VIEWS = [f"{table}_{kind}" for table in CASES for kind in ("view", "dependent")]


def create_views(cluster):
    for table, (query, changes) in CASES.items():
        cluster.run_sql(f"CREATE TABLE {table} (gross int, net int)")
        cluster.run_sql(f"INSERT INTO {table} VALUES (120, 100)")
        with cluster.connect() as connection:
            connection.execute("BEGIN")
            connection.execute(f"CREATE MATERIALIZED VIEW {table}_view AS {query}")
            for change in changes:
                cluster.run_sql(change)
            connection.execute("COMMIT")
        cluster.run_sql(f"CREATE MATERIALIZED VIEW {table}_dependent AS TABLE {table}_view")
    cluster.run_sql("CREATE TABLE moved (gross int)")
    cluster.run_sql("INSERT INTO moved VALUES (999)")


def read_relations(cluster):
    return {name: cluster.try_sql(f"TABLE {name}") for name in [*CASES, "archive", *VIEWS]}


def has_bug():
    with create_backup_path() as old_backup_path, create_backup_path() as new_backup_path:
        source = UpgradableCluster("misbound_source", 21400, workers=1)
        source.checkout = check_setup(os.environ.get("TERMFLOW_SECOND_RELEASE"), "set TERMFLOW_SECOND_RELEASE to a checkout of commit 6d0b823e")
        with source:
            create_views(source)
            expected = read_relations(source)
            require_command(source, "backup", old_backup_path, checkout=source.checkout)
            source.upgrade()
            has_failed = read_relations(source) != expected
            print("after the upgrade:", read_relations(source))
            status, output = run_on_frontend(source, "backup", new_backup_path)
            has_failed |= status == 0 or "--omit-invalid-views" not in output
            require_command(source, "backup", new_backup_path, "--omit-invalid-views")
        for backup_path, ignored in ((old_backup_path, UNDETECTABLE_IN_OLD_BACKUP), (new_backup_path, set())):
            with Cluster("misbound_target", 21400, workers=1) as target:
                status, output = run_on_frontend(target, "restore", backup_path)
                has_failed |= status == 0 or "--omit-invalid-views" not in output
                status, output = run_on_frontend(target, "restore", backup_path, "--omit-invalid-views")
                print(f"restore exited with {status}: {output}")
                has_failed |= status != 0
                for name, rows in read_relations(target).items():
                    is_reported = name in VIEWS and not name.startswith("intact") and f"view {name}" in output and isinstance(rows, str)
                    if rows != expected[name] and not is_reported and name not in ignored:
                        print(f"{name}: expected={expected[name]} actual={rows}")
                        has_failed = True
        return has_failed


run_main(has_bug)
