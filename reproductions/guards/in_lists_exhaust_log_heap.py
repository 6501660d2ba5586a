# Expected failure: CRASH-3
"""Exits 1 if sequential queries of a read-only role, each with another list of 50,000 ids, end a log server."""
from guards_support import *

QUERY_COUNT, ID_COUNT = 400, 50_000

with Cluster("in_lists_heap", 17350, workers=1) as cluster:
    cluster.run_sql("CREATE TABLE events (id bigint)")
    cluster.run_sql("INSERT INTO events SELECT generate_series(1, 10)")
    create_read_only_role(cluster)
    completed_count, last_error = 0, None
    with connect_read_only(cluster) as connection:
        connection.execute("SET statement_timeout = 10000")
        for query_index in range(QUERY_COUNT):
            first_id = 0 if IS_CONTROL else query_index
            ids = "{" + ",".join(map(str, range(first_id, first_id + ID_COUNT))) + "}"
            try:
                connection.execute("SELECT count(*) FROM events WHERE id = ANY(%s::bigint[])", [ids]).fetchall()
                completed_count += 1
            except psycopg.Error as error:
                last_error = f"{error.sqlstate} {str(error)[:100]}"
                break
    exited_nodes = list_exited_nodes(cluster)
    log_line = find_log_line(cluster, "log-0", "OutOfMemoryError")
print(f"expected: exited_nodes=[] completed_count={QUERY_COUNT}")
print(f"actual:   exited_nodes={exited_nodes} completed_count={completed_count} last_error={last_error} log_line={log_line}")
sys.exit(bool(exited_nodes) or completed_count < QUERY_COUNT)
