# Expected failure: LOSS-6
"""Exits 1 if a RENAME COLUMN between a block's CREATE MATERIALIZED VIEW and its COMMIT makes later backups unrestorable."""
import sys
from harness import *
from clients_support import *

def run_tool(command):
    return subprocess.run(["bin/termflow", command, f"{directory}/backup", "--frontend", f"127.0.0.1:{cluster.port}"], capture_output=True, text=True)

with exit_on_setup_failure(), tempfile.TemporaryDirectory() as directory, Cluster("rename_restore", 17670, workers=1) as cluster:
    cluster.run_sql("CREATE TABLE sales (gross int)")
    cluster.run_sql("INSERT INTO sales VALUES (120)")
    with cluster.connect() as connection:
        connection.execute("BEGIN")
        connection.execute("CREATE MATERIALIZED VIEW totals AS SELECT sum(gross) FROM sales")
        if IS_CONTROL:
            connection.execute("COMMIT")
        print("RENAME:", cluster.try_sql("ALTER TABLE sales RENAME gross TO total", 3))
        with contextlib.suppress(psycopg.errors.SerializationFailure, psycopg.errors.UndefinedColumn):
            connection.execute("COMMIT")
    backup = run_tool("backup")
    assert backup.returncode == 0, backup.stderr
    cluster.run_sql("DROP TABLE sales CASCADE")
    restore = run_tool("restore")
    actual = cluster.try_sql("SELECT * FROM sales")
print(f"restore exited {restore.returncode} {restore.stderr.strip()}\nexpected=[(120,)] actual={actual}")
sys.exit(restore.returncode != 0 or actual != [(120,)])
