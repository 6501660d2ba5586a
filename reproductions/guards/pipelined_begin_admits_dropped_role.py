"""Exits 1 if a role that was dropped on another frontend runs a BEGIN that is pipelined, as pgJDBC sends it,
or if BEGIN reports the error of the next statement."""
from guards_support import *


def run_block(connection, statement):
    """Returns the SQLSTATE of BEGIN and of statement, and the transaction status."""
    connection.enter_pipeline_mode()
    for text in (b"BEGIN", statement):
        connection.send_query_params(text, None)
    connection.pipeline_sync()
    begin_result, _, statement_result, _, _ = (connection.get_result() for _ in range(5))
    connection.exit_pipeline_mode()
    sqlstates = [result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) for result in (begin_result, statement_result)]
    return (*sqlstates, psycopg.pq.TransactionStatus(connection.transaction_status).name)


CASES = [(b"SELECT 1", None), (b"TABLE events", None), (b"SET TimeZone = 'UTC'", None), (b"", None), (b"SELEC", b"42601"),
         (b"INSERT INTO events VALUES (1)", b"42501"), (b"SELECT count(*) FROM generate_series(1, 100000000000)", b"57014")]

with Cluster("dropped_role", 18980, workers=1, frontends=2) as cluster:
    cluster.run_sql("CREATE TABLE events (id int)")
    failure_count = 0
    for statement, sqlstate in CASES:
        create_read_only_role(cluster)
        admitted, dropped = (connect_read_only(cluster, 1) for _ in range(2))
        if sqlstate == b"57014":
            admitted.execute("SET statement_timeout = 1")
        actual = [run_block(admitted.pgconn, statement)]
        cluster.run_sql("DROP ROLE dispatcher")
        actual.append(run_block(dropped.pgconn, statement))
        expected = [(None, sqlstate, "INERROR" if sqlstate else "INTRANS"), (b"42501", None, "IDLE")]
        print(f"{statement}: expected: {expected}; actual: {actual}")
        failure_count += actual != expected
sys.exit(failure_count > 0)
