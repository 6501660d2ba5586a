"""Exits 1 if the repeat of a block with a write id reads each of its keys twice, because its key index exceeds the statement's memory.

--control inserts fewer rows, whose index fits.
"""
from operator_support import *

ROW_COUNT = 200_000 if IS_CONTROL else 600_000


def has_bug():
    with Cluster("repeated_block_keys", 17700, workers=1, heap_options={"FRONTEND": "-Xmx200m"}) as cluster, cluster.connect() as connection:
        connection.execute("CREATE TABLE shipments (id int PRIMARY KEY)")
        counts = []
        for _ in range(2):
            with connection.transaction():
                connection.execute("SET termflow.write_id = 'loader:1'")
                connection.execute(f"INSERT INTO shipments SELECT generate_series(1, {ROW_COUNT})")
                counts.append(connection.execute("SELECT count(*) FROM shipments").fetchone()[0])
        print(f"expected={[ROW_COUNT] * 2} actual={counts}")
        return counts != [ROW_COUNT] * 2


run_main(has_bug)
