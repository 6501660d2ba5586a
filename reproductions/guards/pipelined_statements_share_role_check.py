"""Exits 1 if each SET of one message waits for the coordinator, or a dropped role runs a pipelined block."""
import signal

from guards_support import *

STATEMENT_COUNT = 10

with Cluster("shared_role_check", 17350, workers=1, frontends=2) as cluster:
    create_read_only_role(cluster)
    with connect_read_only(cluster, 1) as connection:
        cluster.run_sql("DROP ROLE dispatcher")
        try:
            with connection.pipeline():
                for statement in ("BEGIN", "SET TimeZone = 'UTC'", "COMMIT"):
                    connection.execute(statement)
            sqlstate = None
        except psycopg.Error as error:
            sqlstate = error.sqlstate
        connection.close()
    with cluster.connect() as connection:
        (coordinator,) = cluster.list_nodes("coordinator")
        if not IS_CONTROL:
            cluster.signal_node(coordinator, signal.SIGSTOP)
        start_time = time.monotonic()
        connection.execute("SET TimeZone = 'UTC';" * STATEMENT_COUNT)
        elapsed_seconds = time.monotonic() - start_time
    cluster.kill_nodes(*cluster.list_nodes())
print(f"expected: 42501, and one timeout of 1 s; actual: {sqlstate}, {elapsed_seconds:.1f} s")
sys.exit(sqlstate != "42501" or elapsed_seconds > STATEMENT_COUNT / 2)
