# Expected failure: WRONG-4
"""Exits 1 if the COMMIT of a block that drops, creates and fills a table fails with a code that means "not applied", and is applied."""
import sys, threading
from harness import *
from clients_support import *

def commit_block():
    try:
        outcome.append(connection.execute("COMMIT").statusmessage)
    except psycopg.Error as error:
        outcome.append(error.sqlstate)

with exit_on_setup_failure(), Cluster("failed_commit", 17590, workers=1) as cluster:
    connection, outcome = cluster.connect(), []
    for statement in ["CREATE TABLE rates (version text)", "INSERT INTO rates VALUES ('old')",
                      "BEGIN", "DROP TABLE rates", "CREATE TABLE rates (version text)", "INSERT INTO rates VALUES ('new')"]:
        connection.execute(statement)

    # The log's short pause only makes the coordinator's pause start during the COMMIT.
    cluster.signal_node("log-0", signal.SIGSTOP)
    committer = threading.Thread(target=commit_block)
    committer.start()
    time.sleep(0.7)
    if not IS_CONTROL:
        cluster.signal_node("coordinator-0", signal.SIGSTOP)
    cluster.signal_node("log-0", signal.SIGCONT)
    committer.join(70)
    cluster.signal_node("coordinator-0", signal.SIGCONT)
    committer.join()
    time.sleep(5)
    actual = wait_until(lambda: cluster.run_sql("SELECT version FROM rates"), 60)
expected = {"COMMIT": [[("new",)]], "40003": [[("old",)], [("new",)]]}.get(outcome[0], [[("old",)]])
print(f"outcome {outcome[0]}: expected one of {expected}, actual={actual}")
sys.exit(actual not in expected)
