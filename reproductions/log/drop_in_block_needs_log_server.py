"""Exits 1 if DROP TABLE in a transaction block fails while the only log server refuses its empty directory.

docs/internals/coordinator.md names abandon-log and "drop every table" as the remedy.
Drivers such as psycopg and SQLAlchemy open a block by default. With --control, the DROP is outside a block.
"""
from log_support import *

with Cluster(f"drop-in-block-{os.getpid()}", 7600, workers=1) as cluster:
    cluster.run_sql("CREATE TABLE events (id int)")
    cluster.run_sql("INSERT INTO events VALUES (1)")
    cluster.kill_nodes("log-0")
    shutil.rmtree(cluster.get_node_directory("log-0"))
    cluster.start_node("log-0")
    require_result(wait_until(lambda: "drop every table" in read_node_log(cluster, "log-0") and not cluster.find_pid("log-0"), 40),
                   "log-0 accepted its empty directory")
    abandonment = subprocess.run(["bin/termflow", "abandon-log", "--data-dir", cluster.get_node_directory("coordinator-0")])
    require_result(abandonment.returncode == 0, "abandon-log failed")
    start_time = time.time()
    result = cluster.try_sql("DROP TABLE events" if IS_CONTROL else "BEGIN; DROP TABLE events; COMMIT", 60)
    tables = cluster.run_sql("SELECT table_name FROM information_schema.tables WHERE table_schema = 'public'")
    print(f"after {time.time() - start_time:.1f} s: {result}; tables: {tables}")
sys.exit(int(result.startswith("ERROR") or tables != []))
