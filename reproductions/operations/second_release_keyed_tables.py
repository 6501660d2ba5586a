"""Exits 1 if keyed tables that release 6d0b823e left unreadable stay so after the upgrade, or if its backup of a wide table cannot be restored.

Needs TERMFLOW_SECOND_RELEASE.
"""
from operator_support import *

COLUMNS = [f"c{index}" for index in range(18)]
WIDE_QUERY = "SELECT count(*), sum(length(body)) FROM wide"


def has_bug():
    with create_backup_path() as backup_path:
        source = UpgradableCluster("second_release_keyed", 22100, workers=1, heap_options={"LOG": "-Xmx4g", "FRONTEND": "-Xmx1g"})
        source.checkout = check_setup(os.environ.get("TERMFLOW_SECOND_RELEASE"), "set TERMFLOW_SECOND_RELEASE to a checkout of commit 6d0b823e")
        with source:
            source.run_sql("CREATE TABLE wide (id int PRIMARY KEY, body text)")
            insert_series(source, "wide", "n, repeat(md5(n::text), 3125)", 1000, 20)
            require_command(source, "backup", backup_path, checkout=source.checkout)

            source.run_sql("CREATE TABLE versions (id int PRIMARY KEY, version int, body text)")
            source.run_sql("INSERT INTO versions SELECT n, 0, '' FROM generate_series(1, 20) n")
            for _ in range(25):
                source.run_sql("UPDATE versions SET version = version + 1, body = repeat(md5((id * 100 + version)::text), 31250)")
            source.run_sql(f"CREATE TABLE oversized (id int PRIMARY KEY, {', '.join(column + ' text' for column in COLUMNS)})")
            source.run_sql("INSERT INTO oversized (id) VALUES (1), (2)")
            source.run_sql("UPDATE oversized SET " + ", ".join(f"{column} = repeat('x', 15000000)" for column in COLUMNS) + " WHERE id = 1")
            source.run_sql("DELETE FROM oversized WHERE id = 1")
            queries = ["SELECT count(*), sum(version), sum(length(body)) FROM versions", "SELECT * FROM oversized"]
            check_setup(all(str(source.try_sql(query)).startswith("ERROR") for query in queries), "the second release can read the tables")

            source.upgrade()
            wait_until(lambda: source.run_sql(queries[1]), 30, 1)
            actual = [source.try_sql(query) for query in queries]
        with Cluster("second_release_keyed_target", 22100, workers=1, heap_options={"LOG": "-Xmx256m", "FRONTEND": "-Xmx1g"}) as target:
            print(run_on_frontend(target, "restore", backup_path))
            actual.append(target.try_sql(WIDE_QUERY))
    expected = [[(20, 500, 20_000_000)], [(2, *[None] * len(COLUMNS))], [(1000, 100_000_000)]]
    print(f"expected: {expected}\nactual:   {actual}")
    return actual != expected


run_main(has_bug)
