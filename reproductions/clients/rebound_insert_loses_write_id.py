"""Exits 1 if an INSERT ... SELECT that waits for the repair of a view after an upgrade ignores its write id. Needs TERMFLOW_SECOND_RELEASE."""
from operator_support import *


def insert_report(cluster):
    with cluster.connect() as connection:
        connection.execute("SET termflow.write_id = 'reporter:1'")
        connection.execute("INSERT INTO reports SELECT count(*) FROM latest_tags")
        return connection.execute("SHOW termflow.last_write").fetchone()[0]


def has_bug():
    cluster = UpgradableCluster("rebound_insert", 21460, workers=1)
    cluster.checkout = check_setup(os.environ.get("TERMFLOW_SECOND_RELEASE"), "set TERMFLOW_SECOND_RELEASE to a checkout of commit 6d0b823e")
    with cluster:
        cluster.run_sql("CREATE TABLE events (id int, k int, tags int[])")
        cluster.run_sql("CREATE TABLE reports (row_count bigint)")
        insert_series(cluster, "events", "n, n % 10, ARRAY[n]", 200_000)
        # The filter makes the replacement take several seconds.
        cluster.run_sql("""CREATE MATERIALIZED VIEW latest_tags AS SELECT DISTINCT ON (k) k, unnest(tags) FROM events
                           WHERE md5(repeat(id::text, 1500)) <> '' ORDER BY k, id DESC""", 120)
        original_position = insert_report(cluster)
        cluster.upgrade()
        if IS_CONTROL:
            cluster.run_sql("TABLE latest_tags", 60)
        else:
            check_setup(cluster.run_sql("SELECT last_error FROM termflow.views WHERE view_name = 'latest_tags'")[0][0], "the repair has already finished")
        repeated_position = insert_report(cluster)
        rows = cluster.run_sql("TABLE reports")
        print(f"original_position={original_position} repeated_position={repeated_position} rows={rows}")
        return len(rows) != 1


run_main(has_bug)
