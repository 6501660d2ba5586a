# Expected failure: WRONG-4
"""Exits 1 if the COMMIT of a block that drops, creates and fills a table fails with a code that means "not applied", and is applied later.
The coordinator is frozen while COMMIT writes the rows, until COMMIT has failed."""
from concurrent.futures import ThreadPoolExecutor
from harness import *
from log_support import *

OLD_ROWS, NEW_ROWS = [("old", 1)], [("new", 700000)]


def commit_block(connection):
    try:
        return connection.execute("COMMIT").statusmessage
    except psycopg.Error as error:
        print("error:", error.sqlstate, error)
        return error.sqlstate


with Cluster("failed_commit", 17570, workers=1) as cluster, ThreadPoolExecutor(1) as pool:
    cluster.run_sql("CREATE TABLE prices (version text, note text)")
    cluster.run_sql("INSERT INTO prices VALUES ('old', '')")
    connection = cluster.connect()
    for statement in ["BEGIN", "DROP TABLE prices", "CREATE TABLE prices (version text, note text)",
                      "INSERT INTO prices SELECT 'new', md5(i::text) FROM generate_series(1, 700000) i"]:
        connection.execute(statement)
    commit = pool.submit(commit_block, connection)
    if not IS_CONTROL:
        require_result(wait_until(lambda: list_files(cluster, "log-0", "rows/*.rows"), 30, 0.001), "COMMIT wrote no row file")
        cluster.signal_node("coordinator-0", signal.SIGSTOP)
    try:
        outcome = commit.result(40)
    except TimeoutError:
        outcome = None
    cluster.signal_node("coordinator-0", signal.SIGCONT)
    outcome = outcome or commit.result(60)
    time.sleep(5)
    actual = require_result(wait_until(lambda: cluster.run_sql("SELECT version, count(*) FROM prices GROUP BY 1"), 30), "prices has no rows")
allowed = [NEW_ROWS] if outcome == "COMMIT" else [OLD_ROWS, NEW_ROWS] if outcome in ("40003", None) else [OLD_ROWS]
print(f"expected after {outcome}: one of {allowed}\nactual: {actual}")
sys.exit(actual not in allowed)
