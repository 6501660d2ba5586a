# Expected failure: WRONG-2
"""Exits 1 if a view on a view that waits for its rebuild commits and serves an empty state after a change of coordinator leader."""
from recovery_support import *

DEPENDENT_NAMES = [f"large_totals_{index}" for index in range(12)]

# The first commit races with the view's first timer. A longer epoch interval only makes the commit win more often.
with Cluster("empty_rebuild", 17510, workers=3, coordinators=3, java_options="-Dtermflow.epoch.ms=1000") as cluster:
    connection = cluster.connect()
    connection.execute("CREATE TABLE orders (region int, amount int)")
    connection.execute("INSERT INTO orders SELECT n % 10, 1 FROM generate_series(1, 1000) n")
    connection.execute("CREATE MATERIALIZED VIEW totals WITH (parallelism = 2) AS SELECT region, sum(amount) AS total FROM orders GROUP BY region")
    for name in DEPENDENT_NAMES:
        connection.execute(f"CREATE MATERIALIZED VIEW {name} WITH (parallelism = 1) AS SELECT region, total FROM totals WHERE total > 5")

    def read_row_counts():
        """Returns the row counts of those dependents that can be read."""
        results = {name: cluster.try_sql(f"SELECT count(*) FROM {name}", 1) for name in DEPENDENT_NAMES}
        return {name: rows[0][0] for name, rows in results.items() if isinstance(rows, list)}

    require_condition(set(read_row_counts().values()) == {10}, "each dependent has 10 rows")
    # Without its input, totals cannot be rebuilt, so the dependents keep waiting. A long replay makes them wait too.
    connection.execute("ALTER TABLE orders SET (retention = '1 second')")
    require_condition(wait_until(lambda: cluster.run_sql("SELECT count(*) FROM orders") == [(0,)], 60), "retention removes the rows")
    time.sleep(6)
    workers = cluster.list_nodes("worker")
    cluster.kill_nodes(*workers)
    for worker in workers:
        shutil.rmtree(cluster.get_node_directory(worker))
        cluster.start_node(worker)
    require_condition(wait_for_state(cluster, "totals", "SUSPENDED", 60), "totals is suspended")
    wrong_counts = {}
    for attempt in range(1, 6):
        time.sleep(5)
        if not IS_CONTROL:
            leader = wait_until(lambda: cluster.run_sql("SELECT node_id FROM termflow.nodes WHERE role = 'coordinator' AND is_leader"), 30)[0][0]
            cluster.kill_nodes(leader)
            time.sleep(3)
            cluster.start_node(leader)
        wrong_counts = {name: count for name, count in read_row_counts().items() if count != 10}
        if wrong_counts:
            name = next(iter(wrong_counts))
            print(f"{name} reports the prefix", cluster.try_sql(f"SELECT epoch, input_name, partition_id, end_offset FROM termflow.get_prefix('{name}')"))
            break
    time.sleep(10)
    print("readable dependents 10 s later:", read_row_counts())
print(f"expected: each read returns 10 rows or fails\nactual:   wrong row counts {wrong_counts} after {attempt} attempts")
sys.exit(len(wrong_counts) > 0)
