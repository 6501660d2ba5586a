"""Exits 1 if an abandoned replacement prevents DROP COLUMN, DROP TABLE or the repair of a defective plan.

The control abandons none. Needs TERMFLOW_SECOND_RELEASE.
"""
from operator_support import *

DEFECTIVE_QUERY = "SELECT DISTINCT ON (k) k, unnest(tags) AS tag FROM events ORDER BY k"
INPUTS_BY_VIEW = {"latest": "events", "total": "items", "reused": "orders"}


def await_replacement(cluster, view_name, column_name):
    statement = f'SELECT {column_name} FROM "{view_name} (replacement)"'.encode()
    with cluster.connect() as connection:
        check_setup(wait_until(lambda: connection.pgconn.prepare(b"", statement).status == psycopg.pq.ExecStatus.COMMAND_OK, 20),
                    f"{view_name} has no replacement with column {column_name}")


def abandon_replacements(cluster):
    await_replacement(cluster, "latest", "tag")  # That of the repair, which the client's supersedes.
    for name, table in INPUTS_BY_VIEW.items():
        statement = f"CREATE OR REPLACE MATERIALIZED VIEW {name} AS SELECT n FROM {table}"
        threading.Thread(target=cluster.try_sql, args=[statement, 120], daemon=True).start()
        await_replacement(cluster, name, "n")
    cluster.kill_nodes("frontend-0")
    cluster.start_node("frontend-0")


def has_bug():
    cluster = UpgradableCluster("abandoned_replacement_remainders", 7800, workers=1)
    cluster.checkout = os.environ["TERMFLOW_SECOND_RELEASE"]
    with cluster:
        for statement in ["CREATE TABLE events (k int, n int, tags int[])", f"CREATE MATERIALIZED VIEW latest AS {DEFECTIVE_QUERY}",
                          "CREATE TABLE items (k int, n int)", "CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM items",
                          "CREATE TABLE orders (n int)", "CREATE MATERIALIZED VIEW reused AS SELECT count(*) FROM orders"]:
            cluster.run_sql(statement)
        cluster.run_command("stop")
        cluster.checkout = "."
        # Only "cluster start" installs this release. Its frontend must not start, or it would repair the view.
        environment = cluster.environment
        cluster.environment = dict(environment, TERMFLOW_FRONTEND_JAVA_OPTIONS="-Xmx1k")
        check_setup(cluster.start_all().returncode != 0, "the frontend started with -Xmx1k")
        cluster.run_command("stop")
        cluster.environment = environment
        # No replacement can finish before worker-0 starts.
        for node_id in ["coordinator-0", "log-0", "frontend-0"]:
            cluster.start_node(node_id)
        check_setup(wait_until(lambda: cluster.run_sql("SELECT 1"), 60), "the frontend did not start")
        if not IS_CONTROL:
            abandon_replacements(cluster)
        cluster.start_node("worker-0")
        check_setup(wait_until(lambda: cluster.run_sql("TABLE total"), 60), "the cluster did not start")
        cluster.run_sql("DROP MATERIALIZED VIEW total, reused")
        cluster.run_sql("CREATE MATERIALIZED VIEW reused AS SELECT count(*) FROM events")
        results = [cluster.try_sql(statement, 10) for statement in ["ALTER TABLE items DROP COLUMN n", "DROP TABLE orders", "TABLE latest"]]
        print(*results, sep="\n")
        return results != ["ALTER TABLE", "DROP TABLE", []]


run_main(has_bug)
