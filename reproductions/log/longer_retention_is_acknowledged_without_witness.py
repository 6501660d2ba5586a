"""Exits 1 if an acknowledged extension of a retention is lost with an older copy of the only coordinator, so that rows are removed.

The only log server freezes just before the ALTER. The change commits, finds no witness and fails with a retryable error.
The frontend's retry then counts as a shorter retention, because it equals the current one, and needs no witness (NODE-17, WRITE-4).
With --control, the coordinator keeps its current directory.
"""
from log_support import *

with Cluster(f"longer-retention-{os.getpid()}", 7500, workers=1) as cluster:
    cluster.run_sql("CREATE TABLE events (id int) WITH (retention = '5 seconds')")
    node_directory, copy_directory = cluster.get_node_directory("coordinator-0"), cluster.directory + "/copy"
    with cluster.connect() as connection:
        connection.execute("ALTER TABLE events SET (retention = '3 seconds')")
        cluster.signal_node("log-0", signal.SIGSTOP)
        copy_node_directory(cluster, "coordinator-0", copy_directory)
        # A coordinator that waits for the log server acknowledges the statement after this signal.
        (resumption := threading.Timer(20, cluster.signal_node, ["log-0", signal.SIGCONT])).start()
        start_time = time.time()
        connection.execute("ALTER TABLE events SET (retention = '30 days')")
        print(f"acknowledged after {time.time() - start_time:.1f} s")
        resumption.cancel()
    cluster.kill_nodes(*cluster.list_nodes())
    if not IS_CONTROL:
        shutil.rmtree(node_directory)
        os.rename(copy_directory, node_directory)
    if (start := cluster.start_all()).returncode:
        print("refused:", start.stderr.strip())
        require_result(not IS_CONTROL and "has lost committed changes" in read_node_log(cluster, "coordinator-0"), "the restart failed")
        sys.exit(0)
    cluster.run_sql("INSERT INTO events VALUES (1), (2), (3)")
    wait_until(lambda: cluster.run_sql("SELECT count(*) FROM events") != [(3,)], 25)
    actual = cluster.run_sql("SELECT count(*) FROM events")
print(f"expected: a refusal, or [(3,)]\nactual: {actual}")
sys.exit(int(actual != [(3,)]))
