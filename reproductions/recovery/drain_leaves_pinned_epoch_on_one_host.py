"""Exits 1 if a drain leaves all copies of a pinned epoch on one of two hosts."""
from recovery_support import *

with Cluster("drain_one_host", 17660, workers=8, arguments=["--hosts", 2]) as cluster:
    def call_procedure(name, *worker_indexes):
        for index in worker_indexes:
            cluster.run_sql(f"CALL termflow.{name}('worker-{index}')")

    call_procedure("drain", 1, 2, 3, 4, 5, 6)
    cluster.run_sql("CREATE TABLE t (n int)")
    cluster.run_sql("INSERT INTO t VALUES (1)")
    view_names = [f"v{index}" for index in range(4)]
    for view_name in view_names:
        cluster.run_sql(f"CREATE MATERIALIZED VIEW {view_name} WITH (parallelism = 1) AS SELECT count(*) FROM t")
    connections = {view_name: cluster.connect() for view_name in view_names}
    for view_name, connection in connections.items():
        connection.execute("BEGIN")
        connection.execute(f"SELECT * FROM termflow.get_epoch('{view_name}')")
    pin_time = time.time()
    cluster.run_sql("INSERT INTO t VALUES (2)")
    cluster.run_sql("FLUSH")
    if not IS_CONTROL:
        # Rolling maintenance makes three workers of the first host holders of the latest epoch.
        call_procedure("undrain", 2)
        call_procedure("drain", 0)
        call_procedure("undrain", 4)
        call_procedure("drain", 2)
        call_procedure("undrain", 0, 2)
    call_procedure("undrain", 5)
    call_procedure("drain", 7)
    cluster.kill_nodes(*[f"worker-{index}" for index in (7, 0, 2, 4, 6)])
    require_condition(time.time() - pin_time < 27, "the pins have not expired")
    actual = []
    for view_name, connection in connections.items():
        try:
            connection.execute("SET statement_timeout = 8000")
            actual.append(connection.execute(f"SELECT * FROM {view_name}").fetchall())
        except psycopg.Error as error:
            actual.append(f"{error.sqlstate} {error}")
expected = [[(1,)]] * len(view_names)
print(f"expected: {expected}\nactual:   {actual}")
sys.exit(actual != expected)
