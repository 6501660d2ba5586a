"""Exits 1 if the abandoned replacement of a dropped view prevents the drop of its input. --control abandons none."""
from operator_support import *

DROPS_BY_NAME = {
    "single": ["DROP MATERIALIZED VIEW single_copy", "DROP MATERIALIZED VIEW single_total", "DROP TABLE single"],
    "block": ["BEGIN", "DROP MATERIALIZED VIEW block_total CASCADE", "DROP TABLE block", "COMMIT"]}


def list_views(cluster):
    return sorted(name for name, in cluster.run_sql("SELECT view_name FROM termflow.views"))


def abandon_replacements(cluster, statements, replacement_count):
    expected_count = len(list_views(cluster)) + replacement_count
    cluster.signal_node("worker-0", signal.SIGSTOP)
    clients = [threading.Thread(target=cluster.try_sql, args=(statement, 120)) for statement in statements]
    for client in clients:
        client.start()
    check_setup(wait_until(lambda: len(list_views(cluster)) == expected_count, 60), "a replacement is missing")
    cluster.kill_nodes("frontend-0")
    for client in clients:
        client.join()
    cluster.signal_node("worker-0", signal.SIGCONT)
    cluster.start_node("frontend-0")
    check_setup(wait_until(lambda: cluster.try_sql("SELECT 1") == [(1,)], 60), "the frontend did not start")


def has_bug():
    with Cluster("abandoned_replacement", 21530, workers=1) as cluster:
        cluster.run_sql("CREATE TABLE new_input (n int)")
        for name in [*DROPS_BY_NAME, "kept"]:
            cluster.run_sql(f"CREATE TABLE {name} (n int)")
            cluster.run_sql(f"CREATE MATERIALIZED VIEW {name}_total AS SELECT count(*) FROM {name}")
        for name in DROPS_BY_NAME:
            cluster.run_sql(f"CREATE MATERIALIZED VIEW {name}_copy AS TABLE {name}_total")
        if not IS_CONTROL:
            inputs_by_name = {"single": "single", "block": "block", "kept": "new_input"}
            abandon_replacements(cluster, [f"CREATE OR REPLACE MATERIALIZED VIEW {name}_total AS SELECT count(n) FROM {table}"
                                           for name, table in inputs_by_name.items()], 5)
        for statements in DROPS_BY_NAME.values():
            with cluster.connect() as connection:
                try:
                    for statement in statements:
                        connection.execute(statement)
                except psycopg.Error as error:
                    print(f"{statement}: {error}")
        # The replacement of an existing view can still finish, so it protects its input.
        if not IS_CONTROL:
            print(cluster.try_sql("DROP TABLE new_input"))
        print(list_views(cluster))
        return list_views(cluster) != ["kept_total"] + ([] if IS_CONTROL else ["kept_total (replacement)"])


run_main(has_bug)
