"""Exits 1 if a row above 256 MiB that release 6d0b823e accepted cannot be selected after the upgrade. With --control, the row has 30 MB.

Needs TERMFLOW_SECOND_RELEASE.
"""
from operator_support import *

COLUMNS = [f"c{index}" for index in range(2 if IS_CONTROL else 18)]
VALUE_LENGTH = 15_000_000


def has_bug():
    cluster = UpgradableCluster("oversized_stored_row", 22120, workers=1, heap_options={"LOG": "-Xmx4g", "FRONTEND": "-Xmx4g"})
    cluster.checkout = check_setup(os.environ.get("TERMFLOW_SECOND_RELEASE"), "set TERMFLOW_SECOND_RELEASE to a checkout of commit 6d0b823e")
    with cluster:
        cluster.run_sql(f"CREATE TABLE oversized (id int PRIMARY KEY, {', '.join(column + ' text' for column in COLUMNS)})")
        cluster.run_sql("INSERT INTO oversized (id) VALUES (1)")
        cluster.run_sql("UPDATE oversized SET " + ", ".join(f"{column} = repeat('x', {VALUE_LENGTH})" for column in COLUMNS) + " WHERE id = 1")
        cluster.upgrade()
        check_setup(wait_until(lambda: cluster.run_sql("SELECT id FROM oversized") == [(1,)], 60), "the row's key is unreadable")
        rows = cluster.try_sql(f"SELECT {', '.join(COLUMNS)} FROM oversized")
    actual = rows if isinstance(rows, str) else [list(map(len, row)) for row in rows]
    print(f"expected: {len(COLUMNS)} values of length {VALUE_LENGTH}\nactual:   {actual}")
    return actual != [[VALUE_LENGTH] * len(COLUMNS)]


run_main(has_bug)
