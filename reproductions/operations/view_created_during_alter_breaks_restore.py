# Expected failure: LOSS-6
"""Exits 1 if a view that was created concurrently with ALTER TABLE is restored with other rows, or prevents the restore."""
from operator_support import *

# Attempt 0 is deterministic: it runs ALTER before the COMMIT of CREATE. The others are races without a transaction block.
ATTEMPT_COUNT = 8
# Each case has the view's query, the concurrent statement, and the statements that follow.
CASES = {
    "add column": ("SELECT * FROM t{0}", "ALTER TABLE t{0} ADD COLUMN note text", []),
    "rename table": ("SELECT * FROM t{0}", "ALTER TABLE t{0} RENAME TO archive{0}",
                     ["CREATE TABLE t{0} (id int)", "INSERT INTO t{0} VALUES (999)"]),
}


def run_statements(cluster, statements):
    """Runs the statements at the same time, or in order in the control."""
    barrier = threading.Barrier(1 if IS_CONTROL else len(statements))
    def run_statement(statement):
        with cluster.connect() as connection, contextlib.suppress(psycopg.Error):
            barrier.wait()
            connection.execute(statement)
    threads = [threading.Thread(target=run_statement, args=(statement,)) for statement in statements]
    for thread in threads:
        thread.start()
        if IS_CONTROL:
            thread.join()
    for thread in threads:
        thread.join()


def run_before_commit(cluster, statements):
    with cluster.connect() as connection, contextlib.suppress(psycopg.Error):
        connection.execute("BEGIN")
        connection.execute(statements[0])
        cluster.try_sql(statements[1], 5)
        connection.execute("COMMIT")


def read_views(cluster):
    return {name: cluster.try_sql(f"SELECT * FROM {name}") for name, in cluster.run_sql("SELECT view_name FROM termflow.views")}


def has_bug():
    has_failed = False
    for name, (query, alteration, later_statements) in CASES.items():
        with create_backup_path() as backup_path:
            with Cluster("concurrent_alter_source", 22500, workers=1) as source:
                for index in range(ATTEMPT_COUNT):
                    source.run_sql(f"CREATE TABLE t{index} (id int)")
                    source.run_sql(f"INSERT INTO t{index} VALUES (1)")
                    run_pair = run_statements if index or IS_CONTROL else run_before_commit
                    run_pair(source, [f"CREATE MATERIALIZED VIEW v{index} AS {query.format(index)}", alteration.format(index)])
                    for statement in later_statements:
                        source.try_sql(statement.format(index))
                source.run_sql("FLUSH")
                expected = read_views(source)
                require_command(source, "backup", backup_path)
            with Cluster("concurrent_alter_target", 22500, workers=1) as target:
                status, output = run_on_frontend(target, "restore", backup_path)
                actual = read_views(target)
        different = [view for view in expected if expected[view] != actual.get(view)]
        print(f"{name}: restore exited with {status}: {output.splitlines()[-1]}; {len(different)} of {len(expected)} views differ")
        for view in different:
            print(f"  {view}: expected={expected[view]} actual={actual.get(view)}")
        has_failed |= status != 0 or bool(different)
    return has_failed


run_main(has_bug)
