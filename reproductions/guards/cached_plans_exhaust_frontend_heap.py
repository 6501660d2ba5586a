# Expected failure: CRASH-6
"""Exits 1 if sequential point queries on a wide view, each with another literal, exhaust the frontend's heap.
The small heap only shortens the run; one of 800 MiB takes about 4,000 queries."""
from guards_support import *

COLUMN_COUNT, QUERY_COUNT = 1599, 3000

with Cluster("plan_cache", 17350, workers=1, heap_options={"FRONTEND": "-Xmx400m"}) as cluster:
    cluster.run_sql(f"CREATE TABLE features (id int, {', '.join(f'feature_{index} int' for index in range(COLUMN_COUNT))})")
    cluster.run_sql("CREATE MATERIALIZED VIEW current_features AS SELECT * FROM features")
    cluster.run_sql("CREATE TABLE events (id int, name text)")
    create_read_only_role(cluster)
    completed_count, last_error, deadline = 0, None, time.time() + 120
    with connect_read_only(cluster) as connection:
        # The frontend does not cache the plan of a statement with over 2,048 characters.
        padding = " " * 2048 if IS_CONTROL else ""
        while completed_count < QUERY_COUNT and not last_error and time.time() < deadline:
            try:
                connection.execute(f"SELECT * FROM current_features {padding}WHERE id = {completed_count}")
                completed_count += 1
            except psycopg.Error as error:
                last_error = f"{error.sqlstate} {str(error)[:100]}"
    time.sleep(5)
    insert_result = run_with_deadline(cluster, "INSERT INTO events SELECT i, 'event ' || i FROM generate_series(1, 200000) i")
    exited_nodes = list_exited_nodes(cluster)
    cluster.kill_nodes(*cluster.list_nodes())
print("expected: last_error=None insert_result=INSERT 0 200000 exited_nodes=[]")
print(f"actual:   last_error={last_error} insert_result={insert_result} exited_nodes={exited_nodes} completed_count={completed_count}")
sys.exit(bool(last_error or exited_nodes) or insert_result != "INSERT 0 200000")
