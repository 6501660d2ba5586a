# Expected failure: CRASH-5
"""Exits 1 if the only log server, with the minimum --memory of 128 MB, runs out of memory when it reads its journal at a restart.
With --control, the journal is a tenth as long."""
from harness import *
from log_support import *

ROW_COUNT = 110 if IS_CONTROL else 1100
memory = sys.argv[sys.argv.index("--memory") + 1] if "--memory" in sys.argv else "128MB"
with Cluster("small_log_restart", 17530, workers=1, heap_options={"LOG": ""}, arguments=["--memory", f"log={memory}"]) as cluster:
    cluster.run_sql("CREATE TABLE t (id int, note text)")
    with cluster.connect() as connection:
        for index in range(ROW_COUNT):
            connection.execute("INSERT INTO t VALUES (%s, %s)", [index, os.urandom(28000).hex()])
    cluster.run_command("stop")
    start = cluster.start_all()
    actual = start.stderr.strip()[-300:] if start.returncode else cluster.try_sql("SELECT count(*) FROM t")
print(f"expected: [({ROW_COUNT},)]\nactual: {actual}")
sys.exit(actual != [(ROW_COUNT,)])
