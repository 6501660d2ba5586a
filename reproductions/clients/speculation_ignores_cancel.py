"""Exits 1 if a query of UPDATE and FLUSH statements ignores a cancel request that arrives during its speculative check.

--control adds a SELECT after each FLUSH, which ends the speculation at once.
"""
from operator_support import *

STEP = "UPDATE stock SET amount = amount + 1; FLUSH;" + ("SELECT 1;" if IS_CONTROL else "")


def has_bug():
    with Cluster("speculation_ignores_cancel", 17730, workers=1) as cluster, cluster.connect() as connection:
        connection.execute("CREATE TABLE stock (id int PRIMARY KEY, amount int)")
        connection.execute("INSERT INTO stock SELECT n, 0 FROM generate_series(1, 30000) AS n")
        connection.execute(STEP * 2)
        ignored_count = 0
        for _ in range(3):
            threading.Timer(0.4, connection.cancel).start()
            start = time.time()
            try:
                connection.execute(STEP * 30)
                ignored_count += 1
                print(f"the canceled query succeeded after {time.time() - start:.1f} s")
            except psycopg.Error as error:
                print(f"{error.sqlstate} after {time.time() - start:.1f} s")
        return ignored_count == 3


run_main(has_bug)
