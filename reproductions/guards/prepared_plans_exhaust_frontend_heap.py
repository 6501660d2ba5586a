"""Exits 1 if the plans of one session's short prepared statements fill a frontend's heap."""
from guards_support import *

STATEMENT_COUNT = 10 if IS_CONTROL else 2000

with Cluster("prepared_plans", 17370, workers=1, heap_options={"FRONTEND": ""}, arguments=["--memory", "frontend=128MB"]) as cluster:
    cluster.run_sql("CREATE TABLE readings (id int)")
    columns = ", ".join(f"id * {index} + {index} AS value_{index}" for index in range(100))
    cluster.run_sql(f"CREATE VIEW wide_readings AS SELECT id, {columns} FROM readings")
    cluster.run_sql("INSERT INTO readings VALUES (0)")
    connection, errors = cluster.connect(), []
    for index in range(STATEMENT_COUNT):
        result = connection.pgconn.prepare(f"read_{index}".encode(), f"SELECT * FROM wide_readings WHERE id = $1 + {index}".encode())
        if result.status != psycopg.pq.ExecStatus.COMMAND_OK:
            errors.append((index, result.error_message))
            break
    row_count = None if errors else connection.pgconn.exec_prepared(b"read_0", [b"0"]).ntuples
    exited_nodes = list_exited_nodes(cluster)
print(f"expected: errors=[] row_count=1 exited_nodes=[]\nactual:   errors={errors} row_count={row_count} exited_nodes={exited_nodes}")
sys.exit(bool(errors or exited_nodes or row_count != 1))
