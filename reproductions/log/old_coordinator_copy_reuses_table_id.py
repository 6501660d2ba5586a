# Expected failure: LOSS-14
"""Exits 1 if the only coordinator accepts an older copy of its directory after a crash of all nodes, so that a table is lost and a new one has its rows."""
from harness import *
from log_support import *

with Cluster("old_coordinator", 17440, workers=1) as cluster:
    cluster.run_sql("CREATE TABLE earlier (id int)")
    cluster.run_sql("INSERT INTO earlier VALUES (1)")
    node_directory, copy_directory = cluster.get_node_directory("coordinator-0"), cluster.directory + "/copy"
    position_file = cluster.get_node_directory("log-0") + "/coordinator-position"
    # The log server saves the position every 2 s; start just after it has done so.
    saved_position = open(position_file, "rb").read() if os.path.exists(position_file) else None
    cluster.run_sql("CREATE TABLE position_change (id int)")
    wait_until(lambda: os.path.exists(position_file) and open(position_file, "rb").read() != saved_position, 5, 0.02)
    shutil.copytree(node_directory, copy_directory, symlinks=True)
    cluster.run_sql("CREATE TABLE salaries (amount int)")
    cluster.run_sql("INSERT INTO salaries VALUES (5000), (7000)")
    cluster.kill_nodes(*cluster.list_nodes())
    if not IS_CONTROL:
        shutil.rmtree(node_directory)
        os.rename(copy_directory, node_directory)
    start = cluster.start_all()
    if start.returncode:
        print("refused:", start.stderr.strip())
        sys.exit(2 if IS_CONTROL else 0)
    salaries = cluster.try_sql("SELECT * FROM salaries ORDER BY 1")
    cluster.try_sql("CREATE TABLE unrelated (quantity int)")
    unrelated = cluster.try_sql("SELECT * FROM unrelated")
print(f"expected: a refusal, or salaries=[(5000,), (7000,)] unrelated=[]\nactual: salaries={salaries} unrelated={unrelated}")
sys.exit((salaries, unrelated) != ([(5000,), (7000,)], []))
