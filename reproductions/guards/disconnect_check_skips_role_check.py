"""Exits 1 if a BEGIN that a dropped role sends after DROP ROLE has returned succeeds, behind a query that is waiting.

The frontend pauses for 0.3 s between that query's catalog request and its response. The disconnect check then reads the BEGIN,
which counts as having arrived before the request. With --control the client sends BEGIN after the query's result.
"""
from guards_support import *
from operator_support import check_setup, run_main


def is_begin_admitted(cluster):
    create_read_only_role(cluster)
    with connect_read_only(cluster, 1) as session:
        connection = session.pgconn

        def send_statement(text):
            connection.send_query_params(text, None)
            connection.pipeline_sync()

        def read_sqlstate():
            result, _, _ = (connection.get_result() for _ in range(3))
            return result.error_field(psycopg.pq.DiagnosticField.SQLSTATE)

        session.execute("SELECT 1")
        connection.enter_pipeline_mode()
        with cluster.connect() as administrator:
            cluster.signal_node("coordinator-0", signal.SIGSTOP)
            time.sleep(0.02)
            send_statement(b"SELECT 1")
            time.sleep(0.08)
            cluster.signal_node("frontend-1", signal.SIGSTOP)
            time.sleep(0.02)
            cluster.signal_node("coordinator-0", signal.SIGCONT)
            try:
                time.sleep(0.2)
                administrator.execute("DROP ROLE dispatcher")
                if not IS_CONTROL:
                    send_statement(b"BEGIN")
            finally:
                cluster.signal_node("frontend-1", signal.SIGCONT)
        query_sqlstate = read_sqlstate()
        if IS_CONTROL:
            send_statement(b"BEGIN")
        begin_sqlstate = read_sqlstate()
        session.close()
    print(f"SELECT: {query_sqlstate}; BEGIN: {begin_sqlstate}")
    return begin_sqlstate is None


def has_bug():
    with Cluster("skipped_role_check", 18940, workers=1, frontends=2) as cluster:
        check_setup(cluster.find_pid("coordinator-0") and cluster.find_pid("frontend-1"), "a node has no pid")
        admitted_count = sum(is_begin_admitted(cluster) for _ in range(8))
        print(f"expected: 0 admitted; actual: {admitted_count} of 8")
        return admitted_count > 0


run_main(has_bug)
