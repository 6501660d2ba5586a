"""Exits 1 if the only log server accepts a copy that was made while the coordinator was down, and that lacks a write of that outage."""
from harness import *
from log_support import *

with Cluster("log_copy_during_outage", 17720, workers=1) as cluster:
    cluster.run_sql("CREATE TABLE t (id int) WITH (partitions = 1)")
    node_directory, copy_directory = cluster.get_node_directory("log-0"), cluster.directory + "/copy"
    with cluster.connect() as connection:
        # Each event loop of the frontend learns the log server at its first write.
        for _ in range(32):
            connection.execute("INSERT INTO t VALUES (1)")
        try:
            with connection.cursor().copy("COPY t FROM STDIN") as copy:
                copy.write("2\n")
                cluster.kill_nodes("coordinator-0")
                time.sleep(1)
                copy_node_directory(cluster, "log-0", copy_directory)
        except psycopg.Error as error:
            print("COPY was not acknowledged:", error)
            sys.exit(error.sqlstate != "40003")
    cluster.kill_nodes(*cluster.list_nodes())
    if not IS_CONTROL:
        shutil.rmtree(node_directory)
        os.rename(copy_directory, node_directory)
    start = cluster.start_all()
    if start.returncode:
        print("refused:", start.stderr.strip())
        sys.exit(2 if IS_CONTROL else 0)
    actual = cluster.run_sql("SELECT DISTINCT id FROM t ORDER BY 1")
print(f"expected: a refusal, or [(1,), (2,)]\nactual: {actual}")
sys.exit(actual != [(1,), (2,)])
