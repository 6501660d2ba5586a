# Expected failure: WRONG-16
"""Exits 1 if SUBSCRIBE ... FROM EPOCH silently applies the changes of another view that has taken the name since the disconnect."""
import collections, sys
from harness import *
from clients_support import *

def read_epochs(view, rows, from_epoch, last_epoch):
    """Applies the changes to rows until an epoch of at least last_epoch has ended, and returns that epoch."""
    connection = cluster.connect()
    try:
        with connection.cursor().copy(f"COPY (SUBSCRIBE {view}{f' FROM EPOCH {from_epoch}' if from_epoch else ''}) TO STDOUT") as changes:
            for epoch, weight, value in changes.rows():
                if weight != "0":
                    rows[value] += int(weight)
                elif int(epoch) >= last_epoch:
                    connection.close()
                    raise StopIteration(int(epoch))
    except StopIteration as end:
        return end.value

def get_epoch(view):
    return cluster.run_sql(f"SELECT max(epoch) FROM termflow.get_epoch('{view}')")[0][0]

with exit_on_setup_failure(), Cluster("resume_other_view", 17600, workers=1) as cluster:
    cluster.run_sql("CREATE TABLE sales (gross int, net int)")
    cluster.run_sql("INSERT INTO sales VALUES (120, 100)")
    cluster.run_sql("CREATE MATERIALIZED VIEW totals AS SELECT sum(gross) AS total FROM sales")
    cluster.run_sql("CREATE MATERIALIZED VIEW next_totals AS SELECT sum(net) AS total FROM sales")
    first_epoch = read_epochs("next_totals", collections.Counter(), None, 0)
    rows = collections.Counter()
    saved_epoch = read_epochs("totals", rows, None, first_epoch + 2)

    if not IS_CONTROL:
        cluster.run_sql("ALTER MATERIALIZED VIEW totals RENAME TO previous_totals")
        cluster.run_sql("ALTER MATERIALIZED VIEW next_totals RENAME TO totals")
    assert wait_until(lambda: get_epoch("totals") > saved_epoch, 60)
    cluster.run_sql("INSERT INTO sales VALUES (12, 10)")
    cluster.run_sql("FLUSH")
    expected = {str(cluster.run_sql("SELECT total FROM totals")[0][0]): 1}
    try:
        read_epochs("totals", rows, saved_epoch, get_epoch("totals"))
        actual = {value: count for value, count in rows.items() if count}
    except psycopg.Error as error:
        actual = f"refused with {error.sqlstate}"
print(f"expected: {expected} or a refusal; actual: {actual}")
sys.exit(isinstance(actual, dict) and actual != expected)
