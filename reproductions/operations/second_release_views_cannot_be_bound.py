"""Exits 1 if views that release 6d0b823e typed by other rules fail after the upgrade, or are not restored.

With --control their literals have types. Needs TERMFLOW_SECOND_RELEASE.
"""
from operator_support import *

FALLBACK = "0.5" if IS_CONTROL else "'0.5'"
QUERIES = {"rates": f"SELECT whole AS rate FROM samples UNION ALL SELECT {FALLBACK} UNION ALL SELECT fraction FROM samples",
           "codes": f"SELECT lag('seen'{'::text' if IS_CONTROL else ''}, 1, code) OVER (ORDER BY whole) FROM samples"}


def has_bug():
    cluster = UpgradableCluster("unbindable_views", 7800, workers=1)
    cluster.checkout = os.environ["TERMFLOW_SECOND_RELEASE"]
    with cluster, create_backup_path() as path:
        cluster.run_sql("CREATE TABLE samples (whole int, fraction float8, code varchar(5))")
        cluster.run_sql("INSERT INTO samples VALUES (1, 2.5, 'a')")
        for name, query in QUERIES.items():
            cluster.run_sql(f"CREATE VIEW plain_{name} AS {query}")
            cluster.run_sql(f"CREATE MATERIALIZED VIEW {name} AS {query}")
        read_views = lambda: {name: cluster.try_sql(f"SELECT * FROM {name} ORDER BY 1") for base in QUERIES for name in (base, "plain_" + base)}
        expected = read_views()
        require_command(cluster, "backup", path, checkout=cluster.checkout)
        cluster.upgrade()
        upgraded = read_views()
        cluster.run_sql("DROP TABLE samples CASCADE")
        print(require_command(cluster, "restore", path))
        restored = read_views()
        print(f"{expected=}\n{upgraded=}\n{restored=}")
        return not expected == upgraded == restored


run_main(has_bug)
