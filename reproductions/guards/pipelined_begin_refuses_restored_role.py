"""Exits 1 if a role that has regained LOGIN keeps getting 42501 for blocks whose BEGIN is pipelined, as pgJDBC sends it.

With --control BEGIN is sent alone.
"""
from guards_support import *

with Cluster("restored_role", 18980, workers=1, frontends=2) as cluster:
    create_read_only_role(cluster)
    connection = connect_read_only(cluster, 1).pgconn

    def run_pipeline(*statements):
        """Returns the first SQLSTATE, or None."""
        connection.enter_pipeline_mode()
        for statement in statements:
            connection.send_query_params(statement, None)
        connection.pipeline_sync()
        sqlstate = None
        while (result := connection.get_result()) is None or result.status != psycopg.pq.ExecStatus.PIPELINE_SYNC:
            sqlstate = sqlstate or (result and result.error_field(psycopg.pq.DiagnosticField.SQLSTATE))
        connection.exit_pipeline_mode()
        return sqlstate

    def run_block():
        if IS_CONTROL:
            return run_pipeline(b"BEGIN") or run_pipeline(b"SELECT 1", b"COMMIT")
        return run_pipeline(b"BEGIN", b"SELECT 1", b"COMMIT")

    cluster.run_sql("ALTER ROLE dispatcher NOLOGIN")
    if run_pipeline(b"SELECT 1") != b"42501":
        raise RuntimeError("NOLOGIN has no effect")
    cluster.run_sql("ALTER ROLE dispatcher LOGIN")
    sqlstates = [run_block() for _ in range(3)]
print(f"expected: no error; actual: {sqlstates}")
sys.exit(any(sqlstates))
